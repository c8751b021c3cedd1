package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
	"github.com/stripedns/stripedns/internal/kv"
)

// zoneDescription is a PowerDNS zone without its RRsets.
type zoneDescription struct {
	ID             string   `json:"id"`
	Name           string   `json:"name"`
	Type           string   `json:"type"`
	URL            string   `json:"url"`
	Kind           string   `json:"kind"`
	Serial         uint32   `json:"serial"`
	EditedSerial   uint32   `json:"edited_serial"`
	NotifiedSerial uint32   `json:"notified_serial"`
	Masters        []string `json:"masters"`
	DNSSEC         bool     `json:"dnssec"`
	Presigned      bool     `json:"presigned"`
	NSEC3Param     string   `json:"nsec3param"`
	Account        string   `json:"account"`
	SOAEditAPI     string   `json:"soa_edit_api"`
	// Version is that of rrset_name, if the request has that parameter.
	Version string `json:"version,omitempty"`
}

// zonesPerRead is the number of serials that a list of zones reads at once.
const zonesPerRead = 512

func describeZone(served *catalog.Zone, serial uint32) zoneDescription {
	id, labels := formatZoneID(served.Name), served.Labels
	masters := []string{}
	if primary := served.GetSettings().Primary; primary != nil {
		labels.Kind = secondaryKind
		for _, address := range primary.Addresses {
			masters = append(masters, address.String())
		}
	}
	return zoneDescription{
		Masters: masters, ID: id, Name: served.Name.String(), Type: "Zone", URL: zonesPath + "/" + id, Serial: serial, EditedSerial: serial,
		Kind: cmp.Or(labels.Kind, defaultKind), Account: labels.Account, SOAEditAPI: labels.SOAEditAPI,
		DNSSEC: served.Layout.Chain != nil, Presigned: served.Layout.Chain != nil && served.Signing == nil, NSEC3Param: formatNSEC3Param(served),
	}
}

func (h *Handler) readStripe(e *exchange, apex, name catalog.Name) (*rrset.Stripe, error) {
	return e.readAndConfirmToken(h.reader.ReadStripe, apex, name)
}

// readAndConfirmToken relies on read to show every published revocation.
func (e *exchange) readAndConfirmToken(
	read func(ctx context.Context, apex, name catalog.Name) (*rrset.Stripe, error), apex, name catalog.Name,
) (*rrset.Stripe, error) {
	ctx, cancel := e.startRead()
	defer cancel()
	stripe, err := read(ctx, apex, name)
	if err == nil && !stripe.State.IsCredentialCurrent(e.credential) {
		return nil, errUnknownToken
	}
	return stripe, err
}

// readDescriptions takes each serial from its apex stripe. The catalog's copy is older, and is used only
// so that an unavailable shard does not hide every zone.
func (h *Handler) readDescriptions(e *exchange, zones ...*catalog.Zone) (descriptions []zoneDescription, err error) {
	ctx, cancel := e.startRead()
	defer cancel()
	keys := make([]kv.Key, len(zones))
	for index, served := range zones {
		keys[index] = h.catalog.GetState().MakeKey(served.ID, served.Layout.Apex)
	}
	results, readErr := update.ReadStripes(ctx, h.backend.Zones.Store, keys...)
	for index, served := range zones {
		soa, err := zone.SOA{}, readErr
		if err == nil {
			soa, err = zone.ExtractSOA(results[index].Value, served.Layout.Apex)
		}
		if err != nil && served.SOA == nil {
			return nil, err
		} else if err != nil {
			soa = *served.SOA
		}
		descriptions = append(descriptions, describeZone(served, soa.GetSerial(time.Now().Unix())))
	}
	return descriptions, nil
}

// readZone returns the current catalog entry of a zone, and its description.
func (h *Handler) readZone(e *exchange, apex catalog.Name) (*catalog.Zone, zoneDescription, error) {
	stripe, err := h.readStripe(e, apex, apex)
	if err != nil {
		return nil, zoneDescription{}, err
	}
	descriptions, err := h.readDescriptions(e, stripe.Zone)
	if err != nil {
		return nil, zoneDescription{}, err
	}
	return stripe.Zone, descriptions[0], nil
}

func (h *Handler) listZones(e *exchange) error {
	state, err := h.refreshState(e)
	if err != nil {
		return err
	}
	var zones []*catalog.Zone
	if text := e.request.URL.Query().Get("zone"); text == "" {
		zones = state.ListZones()
	} else if apex, err := catalog.ParseName(text); err != nil {
		return err
	} else if served := state.FindZone(apex); served != nil {
		zones = append(zones, served)
	}
	body := newStream(e, http.StatusOK, jsonType)
	body.writeText("[")
	zones = slices.DeleteFunc(zones, func(served *catalog.Zone) bool { return !isZoneVisible(&e.credential.Scope, served.Name) })
	for batch := range slices.Chunk(zones, zonesPerRead) {
		descriptions, err := h.readDescriptions(e, batch...)
		for index := 0; index < len(descriptions) && err == nil; index++ {
			err = body.writeElement(descriptions[index])
		}
		if err != nil {
			return err
		}
	}
	return body.finish("]\n")
}

func (h *Handler) getZone(e *exchange) error {
	apex, err := e.getApex()
	if err != nil {
		return err
	}
	hasRRsets, err := e.parseBoolParameter("rrsets", true)
	if err != nil {
		return err
	}
	if query := e.request.URL.Query(); hasRRsets && (query.Has("rrset_name") || query.Has("rrset_type")) {
		return h.getName(e, apex)
	}
	served, description, err := h.readZone(e, apex)
	if err != nil {
		return err
	}
	if !hasRRsets {
		return e.writeJSON(http.StatusOK, description)
	}
	return writeZone(e, http.StatusOK, description, omitManaged(served, h.selectSource(e, served)))
}

// getName answers a request with rrset_name from one stripe.
func (h *Handler) getName(e *exchange, apex catalog.Name) error {
	name, recordType, err := parseFilter(e, apex)
	if err != nil {
		return rejectInput(err)
	}
	if scope := &e.credential.Scope; !scope.AllowsName(apex, name) || recordType != dns.TypeANY && !scope.AllowsRRset(apex, name, recordType) {
		return e.forbid(fmt.Sprintf("read %s %s", name, dns.Type(recordType)))
	}
	stripe, err := e.readAndConfirmToken(h.reader.ReadName, apex, name)
	if err != nil {
		return err
	}
	descriptions, err := h.readDescriptions(e, stripe.Zone)
	if err != nil {
		return err
	}
	description := descriptions[0]
	description.Version = stripe.Version.String()
	return writeZone(e, http.StatusOK, description, omitManaged(stripe.Zone, func(visit func([]zone.Record) error) error {
		return visit(e.filterRecords(apex, stripe.Select(name, recordType)))
	}))
}

func parseFilter(e *exchange, apex catalog.Name) (name catalog.Name, recordType uint16, err error) {
	query := e.request.URL.Query()
	if name, err = catalog.ParseName(query.Get("rrset_name")); err != nil {
		return "", 0, fmt.Errorf("parameter rrset_name: %w", err)
	}
	if !name.IsWithin(apex) {
		return "", 0, fmt.Errorf("rrset_name %s is out of zone %s", name, apex)
	}
	if query.Get("rrset_type") == "" {
		return name, dns.TypeANY, nil
	}
	recordType, err = rrset.ParseType(query.Get("rrset_type"))
	return name, recordType, err
}

// runZoneOperation waits until fewer than maxZoneOperations run, or the client disconnects. It never refuses,
// because clients that manage many records read the whole zone once for each, and do not retry. The limit
// on connections bounds the queue.
func (h *Handler) runZoneOperation(e *exchange, run func() error) (err error) {
	if e.slot, err = h.zoneOperations.Acquire(e.request.Context(), e.credential.Name, e.disconnect); err != nil {
		return err
	}
	defer func() {
		e.slot.Release()
		e.slot = nil
	}()
	return run()
}

// confirmZone answers the calls that clients make after a change, and that have no work here.
func (h *Handler) confirmZone(result string) func(*exchange) error {
	return func(e *exchange) error {
		apex, err := e.getApex()
		if err == nil {
			_, err = h.readStripe(e, apex, apex)
		}
		if err != nil {
			return err
		}
		return e.writeJSON(http.StatusOK, resultResponse{result})
	}
}
