package listener

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// keyRefreshTimeout limits the wait for the catalog after an unknown key. It spans several round trips between distant sites.
	keyRefreshTimeout = 2 * time.Second
	// updateTimeout counts from an update's arrival in the kernel, and spans several changes of leader. After it
	// the update gets SERVFAIL, and no leader appends it to its log.
	updateTimeout = 5 * time.Second
)

// failureUnconfirmedKey has no TSIG record. It takes the place of BADKEY and BADSIG, after which a client would try no other front end.
var failureUnconfirmedKey = newFailure(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "cannot confirm that the TSIG keys are current")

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
	if w.server.backend.Forwarder != nil && credential != nil && credential.IsWithheld {
		w.handleSignedInCell(e, message, signer, credential)
		return
	}
	if mayRefresh && (code == dns.RcodeBadKey || code == dns.RcodeBadSig) {
		copied := bytes.Clone(message)
		handle := func(e *exchange, refreshErr error) {
			if refreshErr != nil && !w.isAuthentic(e, copied) {
				w.fail(e, failureUnconfirmedKey)
			} else {
				w.handleSigned(e, copied, false)
			}
		}
		if !w.tryAfterKeyRefresh(*e, zone.FormatName(signer.GetRequest().KeyName), handle) {
			w.fail(e, failureUnconfirmedKey)
		}
		return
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

func (w *worker) isAuthentic(e *exchange, message []byte) bool {
	signer, _, err := w.verify(&e.request, message)
	return err == nil && signer.GetError() == 0
}

func (w *worker) verify(request *dnswire.Request, message []byte) (*tsig.Signer, *access.Credential, error) {
	offset := int(request.TSIGOffset)
	record, err := tsig.Parse(message, offset)
	if err != nil {
		return nil, nil, err
	}
	var key tsig.Key
	credential := w.server.backend.Cluster.Catalog.GetState().FindCredential(access.TSIGKey, zone.FormatName(record.KeyName))
	stored := credential
	// A primary's key is no credential: it signs only that primary's NOTIFY.
	if served := w.server.findSecondary(request); served != nil && served.Settings.Primary.KeyName == zone.FormatName(record.KeyName) {
		stored, credential = served.Settings.Primary.GetKey(), nil
	}
	if stored != nil {
		if secret := w.server.backend.TSIGSecrets.FindSecret(stored); secret != nil {
			key = tsig.Key{Algorithm: stored.Algorithm, Secret: secret}
		}
	}
	signer, err := tsig.Verify(message[:offset], record, key, w.driver.GetTime().Unix())
	return signer, credential, err
}

// tryAfterRefresh calls handle with the worker locked, once the cached catalog is current or its refresh has failed.
func (w *worker) tryAfterRefresh(e exchange, handle func(*exchange)) bool {
	return w.tryAfterKeyRefresh(e, "", func(e *exchange, _ error) { handle(e) })
}

// tryAfterKeyRefresh is tryAfterRefresh that passes the error of refreshKey.
func (w *worker) tryAfterKeyRefresh(e exchange, keyName string, handle func(*exchange, error)) bool {
	return w.server.tryStartTask(w.server.keyRefreshSlots, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, keyRefreshTimeout)
		defer cancel()
		_, err := w.server.refreshKey(ctx, keyName)
		if served := w.server.findSecondary(&e.request); served != nil && w.server.backend.TSIGSecrets != nil {
			_, fetchErr := w.server.backend.TSIGSecrets.FetchSecret(ctx, served.Settings.Primary.GetKey())
			err = cmp.Or(err, fetchErr)
		}
		w.driver.RunBatch(func() { handle(&e, err) })
	})
}

// refreshKey returns the current TSIG key with this name, or nil if there is none or name is empty. A server then has its secret.
func (s *Server) refreshKey(ctx context.Context, name string) (key *access.Credential, err error) {
	_, err = s.backend.Cluster.Catalog.RefreshLimited(ctx)
	if name != "" {
		key = s.backend.Cluster.Catalog.GetState().FindCredential(access.TSIGKey, name)
	}
	if key != nil && s.backend.TSIGSecrets != nil {
		_, fetchErr := s.backend.TSIGSecrets.FetchSecret(ctx, key)
		err = cmp.Or(err, fetchErr)
	}
	return key, err
}

// applyWithCurrentKey applies request. If its key has been revoked and then imported again, it does so under the new scope.
func (s *Server) applyWithCurrentKey(ctx context.Context, request update.Request) update.Result {
	for secrets := s.backend.TSIGSecrets; ; {
		result, verified := s.backend.Updater.Apply(ctx, request), request.Credential
		if !errors.Is(result.Err, update.ErrForbidden) || s.backend.Cluster.Catalog.GetState().IsCredentialCurrent(verified) {
			return result
		}
		current, err := s.refreshKey(ctx, verified.Name)
		if err != nil {
			return update.Result{RCode: dns.RcodeServerFailure, Reason: failureUnconfirmedKey.reason.Text, Err: err}
		}
		if current == nil || current.Algorithm != verified.Algorithm || !hmac.Equal(secrets.FindSecret(current), secrets.FindSecret(verified)) {
			return result
		}
		request.Credential = current
	}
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

func (w *worker) handleUpdate(e *exchange, message []byte, credential *access.Credential) {
	if credential == nil {
		w.reject(e, newFailure(dns.RcodeRefused, dns.ExtendedErrorCodeProhibited, "an update needs a TSIG signature"), "unsigned")
		return
	}
	mayBeExpired := e.tcp != nil && e.tcp.conn.GetMaxBlockedTime() >= updateTimeout
	if mayBeExpired {
		e.tcp.stopReading() // The client's next connection has no old requests.
	}
	if mayBeExpired || !w.tryStartUpdate(e, message, credential) {
		w.server.counters.shedUpdateCount.Add(1)
		w.fail(e, failureOverloaded)
	}
}

func (w *worker) tryStartUpdate(e *exchange, message []byte, credential *access.Credential) bool {
	if w.server.backend.Forwarder != nil {
		return w.forwardUpdate(*e, message)
	}
	return w.server.tryStartUpdate(*e, message, credential)
}

// getArrival returns the earliest time at which the request can have reached this machine.
func (e *exchange) getArrival() time.Time {
	if e.tcp != nil {
		return time.Unix(0, e.streamArrival)
	}
	return time.Unix(0, e.receivedAt)
}

func (s *Server) serveUpdate(ctx context.Context, e *exchange, message []byte, credential *access.Credential) {
	ctx, cancel := context.WithDeadline(ctx, e.getArrival().Add(updateTimeout))
	defer cancel()
	outcome, firstName, isReplay := s.applyUpdateOnce(ctx, e, message, credential)
	if e.forwarded != nil && e.forwarded.hasEarlierCopy && !hasReceipt(outcome.rcode) {
		outcome = failureEarlierCopy
	}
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

// applyUpdateOnce applies only the first copy of a message. The shards recognize the others.
func (s *Server) applyUpdateOnce(
	ctx context.Context, e *exchange, message []byte, credential *access.Credential,
) (outcome failure, firstName string, isReplay bool) {
	signature, now := e.signer.GetRequest(), time.Now().Unix()
	request := update.Request{
		Credential: credential, Client: e.client.Addr(), SignedAt: signature.TimeSigned,
		IdempotencyKey: kv.IdempotencyKey{Fingerprint: binary.BigEndian.Uint64(signature.MAC), Expiry: signature.GetExpiry(), ReceivedAt: now},
	}
	if e.forwarded != nil {
		request.FollowsFailedCopy, request.IdempotencyKey.ArrivalID = e.forwarded.hasEarlierCopy, deriveArrivalID(signature.MAC, e.forwarded.nonce)
	}
	return s.applyUpdate(ctx, message, request)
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
	parsed.KeepsTransferable = true
	if len(parsed.Changes) > 0 {
		firstName = zone.FormatName(parsed.Changes[0].Name)
	}
	request.Update = parsed
	result := s.applyWithCurrentKey(ctx, request)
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
