package listener

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// keyRefreshTimeout limits the wait for the catalog before an unknown key is rejected.
	keyRefreshTimeout = 500 * time.Millisecond
	// updateTimeout counts from an update's arrival in the kernel, and spans several changes of leader. After it
	// the update gets SERVFAIL, and no leader appends it to its log.
	updateTimeout = 5 * time.Second
)

// handleSigned verifies a request's TSIG record and dispatches the request if it is authentic.
// A key may have been created or rotated since the catalog was cached, so if mayRefresh is set an
// unknown key or a wrong signature is checked again after a refresh.
func (w *worker) handleSigned(e *exchange, message []byte, mayRefresh bool) {
	signer, credential, err := w.verify(&e.request, message)
	if err != nil {
		w.fail(e, failure{rcode: dns.RcodeFormatError})
		return
	}
	code := signer.GetError()
	if mayRefresh && (code == dns.RcodeBadKey || code == dns.RcodeBadSig) {
		if copied := bytes.Clone(message); w.tryAfterKeyRefresh(*e, signer.GetRequest().KeyName, func(e *exchange) { w.handleSigned(e, copied, false) }) {
			return
		}
	}
	if e.signer = signer; code == dns.RcodeBadKey && credential != nil && w.server.backend.TSIGSecrets.FindSecret(credential) == nil {
		const reason = "this front end lacks the key: use a server, or a key that was created with --gateways"
		w.reject(e, newFailure(dns.RcodeNotAuth, dns.ExtendedErrorCodeProhibited, reason), reason)
		return
	} else if code != 0 {
		w.reject(e, failure{rcode: dns.RcodeNotAuth}, dns.RcodeToString[code])
		return
	}
	w.gate.RecordSigner(e.client.Addr())
	w.dispatch(e, message, credential)
}

func (w *worker) verify(request *dnswire.Request, message []byte) (*tsig.Signer, *catalog.Credential, error) {
	offset := int(request.TSIGOffset)
	record, err := tsig.Parse(message, offset)
	if err != nil {
		return nil, nil, err
	}
	var key tsig.Key
	credential := w.server.backend.Cluster.Catalog.GetState().FindCredential(catalog.TSIGKey, zone.FormatName(record.KeyName))
	if credential != nil {
		if secret := w.server.backend.TSIGSecrets.FindSecret(credential); secret != nil {
			key = tsig.Key{Algorithm: credential.Algorithm, Secret: secret}
		}
	}
	// A primary's key is no credential: it signs only that primary's NOTIFY.
	if served := w.server.findSecondary(request); served != nil && served.Settings.Primary.KeyName == zone.FormatName(record.KeyName) {
		key, credential = tsig.Key{Algorithm: served.Settings.Primary.Algorithm, Secret: served.Settings.Primary.Secret}, nil
	}
	signer, err := tsig.Verify(message[:offset], record, key, w.driver.GetTime().Unix())
	return signer, credential, err
}

// tryAfterRefresh calls handle with the worker locked, once the cached catalog is current.
func (w *worker) tryAfterRefresh(e exchange, handle func(*exchange)) bool {
	return w.tryAfterKeyRefresh(e, nil, handle)
}

// tryAfterKeyRefresh is tryAfterRefresh that also fetches the secret of keyName, unless that is nil.
func (w *worker) tryAfterKeyRefresh(e exchange, keyName []byte, handle func(*exchange)) bool {
	return w.server.tryStartTask(w.server.keyRefreshSlots, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, keyRefreshTimeout)
		defer cancel()
		_, _ = w.server.backend.Cluster.Catalog.RefreshLimited(ctx) // Without a quorum the cached keys decide.
		if backend := &w.server.backend; keyName != nil {
			if key := backend.Cluster.Catalog.GetState().FindCredential(catalog.TSIGKey, zone.FormatName(keyName)); key != nil {
				_, _ = backend.TSIGSecrets.FetchSecret(ctx, key) // Without the secret, handle rejects the request.
			}
		}
		w.driver.RunBatch(func() { handle(&e) })
	})
}

// reject answers and logs a request that lacks a valid signature or a permission.
func (w *worker) reject(e *exchange, outcome failure, cause string) {
	s := w.server
	s.counters.rejectedCount.Add(1)
	if s.rejectionLogs.Allow() {
		attributes := append(describeExchange(e), slog.String("opcode", dns.OpcodeToString[e.request.Flags.Opcode()]), slog.String("result", cause))
		// The log may block, and the worker must not.
		s.tryStartTask(s.keyRefreshSlots, func(ctx context.Context) {
			s.backend.Logger.LogAttrs(ctx, slog.LevelWarn, "request rejected", attributes...)
		})
	}
	w.fail(e, outcome)
}

func describeExchange(e *exchange) []slog.Attr {
	var keyName, zoneName string
	if e.signer != nil {
		keyName = zone.FormatName(e.signer.GetRequest().KeyName)
	}
	if name := e.request.Name(); len(name) > 0 {
		zoneName = zone.FormatName(name)
	}
	return append(make([]slog.Attr, 0, 7), slog.String("key", keyName), slog.String("client", e.client.String()), slog.String("zone", zoneName))
}

func (w *worker) handleUpdate(e *exchange, message []byte, credential *catalog.Credential) {
	if credential == nil {
		w.reject(e, newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "an update needs a TSIG signature"), "unsigned")
		return
	}
	if !w.server.tryStartUpdate(*e, message, credential) {
		w.server.counters.shedUpdateCount.Add(1)
		w.fail(e, failureOverloaded)
	}
}

// getArrival returns the earliest time at which the request can have reached this machine.
func (e *exchange) getArrival() time.Time {
	if e.tcp != nil {
		return time.Unix(0, e.streamArrival)
	}
	return time.Unix(0, e.receivedAt)
}

func (s *Server) serveUpdate(ctx context.Context, e *exchange, message []byte, credential *catalog.Credential) {
	ctx, cancel := context.WithDeadline(ctx, e.getArrival().Add(updateTimeout))
	defer cancel()
	outcome, firstName, isReplay := s.applyUpdateOnce(ctx, e, message, credential)
	rcode := outcome.rcode
	if isReplay {
		s.counters.replayedUpdateCount.Add(1)
	}
	now := time.Now()
	s.counters.updates[rcode].Add(1)
	s.counters.updateLatency.record(time.Duration(now.UnixNano() - e.receivedAt))
	s.sendUpdateResponse(e, s.buildFailure(message, e, outcome, now), isReplay)
	if logger := s.backend.Logger; logger.Enabled(ctx, slog.LevelInfo) && (!isReplay || s.rejectionLogs.Allow()) {
		attributes := append(describeExchange(e), slog.String("name", firstName), slog.String("result", dns.RcodeToString[rcode]))
		if outcome.reason.Text != "" {
			attributes = append(attributes, slog.String("reason", outcome.reason.Text))
		}
		logger.LogAttrs(ctx, slog.LevelInfo, "update", attributes...)
	}
}

// applyUpdateOnce applies only the first copy of a message. The shards recognize the others, except
// in format 1, where each front end can only remember its own.
func (s *Server) applyUpdateOnce(
	ctx context.Context, e *exchange, message []byte, credential *catalog.Credential,
) (outcome failure, firstName string, isReplay bool) {
	signature, now := e.signer.GetRequest(), time.Now().Unix()
	request := update.Request{
		Credential: credential, Client: e.client.Addr(), SignedAt: signature.TimeSigned,
		Once: kv.Once{Fingerprint: binary.BigEndian.Uint64(signature.MAC), Expiry: signature.GetExpiry(), ReceivedAt: now},
	}
	if s.backend.Cluster.Catalog.GetState().GetFormat() >= kv.Format2 && !s.replayGuard.hasResult(signature) {
		return s.applyUpdate(ctx, message, request)
	}
	rcode, isReplay := s.replayGuard.runOnce(signature, now, func() int {
		outcome, firstName, _ = s.applyUpdate(ctx, message, request)
		return outcome.rcode
	})
	if isReplay {
		outcome = newFailure(rcode, dns.ExtendedErrorCodeOther, new(update.RepetitionError).Error())
	}
	return outcome, firstName, isReplay
}

// applyUpdate also returns the name of the first change, for the log.
func (s *Server) applyUpdate(ctx context.Context, message []byte, request update.Request) (outcome failure, firstName string, isReplay bool) {
	parsed, err := zone.ParseUpdate(message)
	if err != nil {
		rcode := dns.RcodeFormatError
		if invalid, ok := errors.AsType[*zone.UpdateError](err); ok {
			rcode = invalid.RCode
		}
		return newFailure(rcode, dns.ExtendedErrorCodeOther, err.Error()), "", false
	}
	if len(parsed.Changes) > 0 {
		firstName = zone.FormatName(parsed.Changes[0].Name)
	}
	request.Update = parsed
	result := s.backend.Updater.Apply(ctx, request)
	_, isReplay = errors.AsType[*update.RepetitionError](result.Err)
	code := dns.ExtendedErrorCodeOther
	switch result.RCode {
	case dns.RcodeRefused:
		code = dns.ExtendedErrorCodeProhibited
	case dns.RcodeNotAuth, dns.RcodeNotZone:
		code = dns.ExtendedErrorCodeNotAuthoritative
	}
	return newFailure(result.RCode, code, result.Reason), firstName, isReplay
}
