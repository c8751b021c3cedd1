package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
)

const (
	// maxCreateBytes limits the body of a request, and also the text that its $GENERATE directives stand for.
	maxCreateBytes = 16 << 20
	// catalogTimeout limits the creation or deletion of a zone, which reaches every shard.
	catalogTimeout = 2 * time.Minute
	// defaultPrimary and defaultSOAFields are those of PowerDNS.
	defaultPrimary   = "a.misconfigured.dns.server.invalid."
	defaultSOAFields = "1 10800 3600 604800 3600"
)

type createRequest struct {
	Name string `json:"name"`
	zoneSettings
	Nameservers []string     `json:"nameservers"`
	RRsets      []rrset.Edit `json:"rrsets"`
	// Text is a master file.
	Text string `json:"zone"`
}

func (h *Handler) createZone(e *exchange) error {
	hasRRsets, err := e.parseBoolParameter("rrsets", true)
	if err != nil {
		return err
	}
	if scope := &e.credential.Scope; scope.IsReadOnly || len(scope.Types) > 0 {
		return e.forbid("create a zone")
	}
	content, err := h.readBody(e, maxCreateBytes)
	if err != nil {
		return err
	}
	var apex catalog.Name
	// The body is decoded within the operation, so that maxZoneOperations bounds that memory too.
	err = h.runZoneOperation(e, func() error {
		defer h.releaseBody(e)
		body, err := decodeBody[createRequest](content)
		if err != nil {
			return err
		}
		if apex, err = rrset.ParseName(body.Name); err != nil {
			return rejectInput(err)
		}
		e.recordZone(apex)
		return h.importZone(e, apex, &body)
	})
	if err != nil {
		return err
	}
	// The zone exists, so a failure to read it back must not turn the response into an error.
	if err := h.writeCreatedZone(e, apex, hasRRsets); err == nil || e.statusCode != 0 {
		return err
	}
	return e.writeJSON(http.StatusCreated, describeZone(&catalog.Zone{Name: apex}, 0))
}

func (h *Handler) importZone(e *exchange, apex catalog.Name, body *createRequest) error {
	if err := h.authorizeZoneChange(e, apex); err != nil {
		return err
	}
	change, err := body.getLabelChange(&catalog.Zone{})
	if err != nil {
		return err
	}
	source, err := body.buildSource(apex)
	if err != nil {
		return rejectInput(err)
	}
	ctx, cancel := context.WithTimeout(e.request.Context(), catalogTimeout)
	defer cancel()
	rejectRisk := func(risk error) error {
		if errors.Is(risk, zoneio.ErrUnmatchedDS) {
			return newError(http.StatusUnprocessableEntity, "%w: first delete the DS records, or create the zone with its keys and signatures", risk)
		}
		if !errors.Is(risk, zoneio.ErrIncompleteExport) {
			return risk
		}
		return newError(http.StatusUnprocessableEntity, "%w: delete its line %q to create the zone anyway", risk, zoneio.ExportStartComment)
	}
	if _, err = h.backend.Zones.Import(ctx, source, zoneio.Options{Origin: []byte(apex), AcceptRisk: rejectRisk}); err != nil {
		return err
	}
	if change.ApplyTo(catalog.ZoneLabels{}) != (catalog.ZoneLabels{}) {
		if err := h.catalog.ChangeZoneLabels(ctx, apex, change); err != nil {
			return newError(http.StatusServiceUnavailable, "the zone was created, but its settings were not stored: %w", err)
		}
	}
	return nil
}

func (h *Handler) writeCreatedZone(e *exchange, apex catalog.Name, hasRRsets bool) error {
	served, description, err := h.readZone(e, apex)
	if err != nil {
		return err
	}
	if !hasRRsets {
		return e.writeJSON(http.StatusCreated, description)
	}
	return writeZone(e, http.StatusCreated, description, h.selectSource(e, served))
}

func (r *createRequest) buildSource(apex catalog.Name) (zoneio.Source, error) {
	if r.Text != "" && len(r.RRsets) > 0 {
		return nil, errors.New("zone and rrsets cannot be combined")
	}
	records, err := r.parseRecords(apex)
	if err != nil {
		return nil, err
	}
	if r.Text != "" {
		text := []byte(r.Text + "\n")
		for index := range records {
			text = zonefile.AppendRecord(text, &records[index])
		}
		return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
			options.MaxGeneratedSize = maxCreateBytes
			return zonefile.Read(ctx, bytes.NewReader(text), options)
		}, nil
	}
	if records, err = addDefaultSOA(records, apex); err != nil {
		return nil, err
	}
	return zoneio.FromRecords(records), nil
}

// parseRecords returns the records of rrsets and nameservers.
func (r *createRequest) parseRecords(apex catalog.Name) (records []zone.Record, err error) {
	nameservers := rrset.Edit{Name: apex.String(), Type: "NS", TTL: new(uint32(rrset.DefaultTTL))}
	for _, name := range r.Nameservers {
		nameservers.Records = append(nameservers.Records, rrset.Record{Content: name})
	}
	for _, set := range append(r.RRsets, nameservers) {
		parsed, err := set.ParseRecords(apex)
		if err != nil {
			return nil, err
		}
		records = append(records, parsed...)
	}
	return records, nil
}

// addDefaultSOA names the first name server as the primary, unless records has an SOA record.
func addDefaultSOA(records []zone.Record, apex catalog.Name) ([]zone.Record, error) {
	findAtApex := func(recordType uint16) int {
		return slices.IndexFunc(records, func(record zone.Record) bool { return record.Type == recordType && catalog.Name(record.Name) == apex })
	}
	if findAtApex(dns.TypeSOA) >= 0 {
		return records, nil
	}
	primary := defaultPrimary
	if index := findAtApex(dns.TypeNS); index >= 0 {
		primary = zone.FormatName(records[index].Data)
	}
	data, err := zonefile.ParseData(dns.TypeSOA, primary+" hostmaster "+defaultSOAFields, []byte(apex))
	return append(records, zone.Record{Name: []byte(apex), Type: dns.TypeSOA, TTL: rrset.DefaultTTL, Data: data}), err
}

func (h *Handler) deleteZone(e *exchange) error {
	apex, err := e.getApex()
	if err == nil {
		err = h.authorizeZoneChange(e, apex)
	}
	if err != nil {
		return err
	}
	if h.catalog.GetState().GetDeletionLimit(e.credential).IsSet() {
		return e.forbid("delete a zone, because it has a limit on deletions")
	}
	// Only a zone that was served within clusterTimeout of the arrival is deleted, however long this process stalls later.
	served := h.catalog.GetState().FindZone(apex)
	if served == nil {
		return fmt.Errorf("zone %s %w", apex, catalog.ErrNotFound)
	}
	if err := e.checkArrival(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(e.request.Context(), catalogTimeout)
	defer cancel()
	if err := h.backend.Zones.DeleteZoneIfID(ctx, apex, served.ID); err != nil {
		return err
	}
	e.WriteHeader(http.StatusNoContent)
	return nil
}
