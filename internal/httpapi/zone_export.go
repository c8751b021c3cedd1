package httpapi

import (
	"errors"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
)

// recordSource passes records to visit, with the records of each name in one call. visit may reorder them.
type recordSource func(visit func([]zone.Record) error) error

// filterRecords removes, in place, the records outside the token's scope.
func (e *exchange) filterRecords(apex catalog.Name, records []zone.Record) []zone.Record {
	scope := &e.credential.Scope
	if scope.AllowsWholeZone(apex) {
		return records
	}
	return slices.DeleteFunc(records, func(record zone.Record) bool { return !scope.AllowsRRset(apex, catalog.Name(record.Name), record.Type) })
}

var errNoTransfer = errors.New("allows no transfer")

// runExport runs export, which reads the whole zone, if the client may transfer that.
func (h *Handler) runExport(e *exchange, served *catalog.Zone, export func() error) error {
	if err := e.checkTransferAccess(served); err != nil {
		return err
	}
	return h.runZoneOperation(e, export)
}

func (e *exchange) checkTransferAccess(served *catalog.Zone) error {
	client, _ := netip.ParseAddrPort(e.request.RemoteAddr) // No network contains the zero address.
	if !served.GetSettings().Access.AllowsTransfer(client.Addr(), true) {
		return newError(http.StatusForbidden, "zone %s %w to %s, so read single names with rrset_name", served.Name, errNoTransfer, client.Addr())
	}
	return nil
}

// selectSource returns every record of the zone that the token may read. If its subtrees each lie within
// one stripe, it reads only those: ACME clients get the whole zone to see their one TXT RRset.
func (h *Handler) selectSource(e *exchange, served *catalog.Zone) recordSource {
	apex, scope := served.Name, &e.credential.Scope
	return func(visit func([]zone.Record) error) error {
		export := func() error {
			return h.backend.Zones.ExportResumable(e.request.Context(), []byte(apex), func(records []zone.Record) error {
				return visit(e.filterRecords(apex, records))
			})
		}
		if scope.AllowsName(apex, apex) {
			return h.runExport(e, served, export)
		}
		switch records, err := h.readSubtrees(e, served, listSubtrees(scope, apex)); {
		case errors.Is(err, errSubtreeIsSplit):
			return h.runExport(e, served, export)
		case errors.Is(err, errNoSnapshot):
			return h.runZoneOperation(e, export) // The client gets no more than by direct reads, so it needs no right to transfer.
		case err != nil:
			return err
		default:
			return visit(e.filterRecords(apex, records))
		}
	}
}

func writeZone(e *exchange, statusCode int, description zoneDescription, source recordSource) error {
	body := newStream(e, statusCode, jsonType)
	writeDescription := sync.OnceFunc(func() { body.writeText(strings.TrimSuffix(encodeJSON(description), "}") + `,"rrsets":[`) })
	var encoder rrset.Encoder
	err := source(func(records []zone.Record) error {
		// An export begins with the SOA record, which may be newer than description.
		if len(records) > 0 && records[0].Type == dns.TypeSOA {
			serial := records[0].GetSerial()
			description.Serial, description.EditedSerial = serial, serial
		}
		writeDescription()
		for set := range rrset.Split(records) {
			if err := body.writeEncoded(encoder.Encode(set)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	writeDescription()
	return body.finish("]}\n")
}

// exportZone writes a master file. Like PowerDNS, it wraps the text in an object if the client accepts JSON.
func (h *Handler) exportZone(e *exchange) error {
	apex, err := e.getApex()
	if err != nil {
		return err
	}
	stripe, err := h.readStripe(e, apex, apex)
	if err != nil {
		return err
	}
	contentType, prefix, suffix := "text/plain; charset=us-ascii", "", ""
	isJSON := strings.Contains(e.request.Header.Get("Accept"), jsonType)
	if isJSON {
		contentType, prefix, suffix = jsonType, `{"zone":"`, "\"}\n"
	}
	body := newStream(e, http.StatusOK, contentType)
	body.writeText(prefix)
	var output io.Writer = body
	if isJSON {
		output = jsonStringWriter{body}
	}
	if e.credential.Scope.AllowsWholeZone(apex) {
		err = h.runExport(e, stripe.Zone, func() error { return h.backend.Zones.ExportSerial(e.request.Context(), []byte(apex), output) })
	} else {
		err = writePartialExport(output, h.selectSource(e, stripe.Zone))
	}
	if err != nil {
		return err
	}
	return body.finish(suffix)
}

// writePartialExport writes no end comment, so that an import takes the file for incomplete.
func writePartialExport(output io.Writer, source recordSource) error {
	var text []byte
	comment := zoneio.ExportStartComment + "\n"
	return source(func(records []zone.Record) error {
		text = text[:0]
		for index := range records {
			text = zonefile.AppendRecord(text, &records[index])
		}
		text, comment = append(text, comment...), ""
		_, err := output.Write(text)
		return err
	})
}

// jsonStringWriter writes ASCII text as a part of a JSON string.
type jsonStringWriter struct{ output io.Writer }

func (w jsonStringWriter) Write(text []byte) (int, error) {
	quoted := encodeJSON(string(text))
	if _, err := io.WriteString(w.output, quoted[1:len(quoted)-1]); err != nil {
		return 0, err
	}
	return len(text), nil
}
