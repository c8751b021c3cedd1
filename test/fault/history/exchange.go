package history

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/miekg/dns"
)

const (
	versionOptionCode = 65353
	udpSize           = 1232
	tsigFudge         = 300
	lookupTimeout     = 3 * time.Second
	// updateTimeout exceeds a server's deadline for an update, so that its SERVFAIL is recorded.
	updateTimeout  = 7 * time.Second
	maxResendDelay = 4 * time.Second
)

// temporaryRefusal matches the only reason for which a signed zone may refuse a valid update: no signer.
var temporaryRefusal = regexp.MustCompile("the change cannot be signed")

// exchange sends request once and sets the operation's times. If it returns nil, it has set the
// outcome too.
func (r *Recorder) exchange(operation *Operation, request *dns.Msg, timeout time.Duration) *dns.Msg {
	// A server treats two identical signed messages as one, so IDs do not repeat within a second.
	request.Id = uint16(r.messageCount.Add(1))
	client := dns.Client{Net: string(operation.Network), Timeout: timeout}
	if key := r.options.Key; !operation.IsRead() {
		client.TsigSecret = map[string]string{key.Name: key.Secret}
		request.SetTsig(key.Name, dns.Fqdn(key.Algorithm), tsigFudge, time.Now().Unix())
		if r.options.ResendsUpdates {
			defer r.resendLater(client, request.Copy())
		}
	}
	operation.Call = r.GetElapsed()
	response, err := exchangeOnce(&client, operation.Address, request)
	operation.Return = r.GetElapsed()
	switch {
	case errors.Is(err, syscall.ECONNREFUSED) && (operation.IsRead() || !r.options.ResendsUpdates):
		operation.Outcome = NotDelivered
	case err != nil:
		operation.Outcome, operation.Detail = Unknown, err.Error()
	case response.Rcode == dns.RcodeServerFailure || response.Truncated:
		operation.Outcome, operation.Detail = Unknown, describeFailure(response)
	default:
		return response
	}
	return nil
}

// resendLater sends the same signed bytes again, and records nothing: the history must be that of one message.
func (r *Recorder) resendLater(client dns.Client, request *dns.Msg) {
	address := r.options.Addresses[rand.IntN(len(r.options.Addresses))]
	r.resends.Go(func() {
		time.Sleep(maxResendDelay >> rand.IntN(8))
		_, _ = exchangeOnce(&client, address, request)
	})
}

func exchangeOnce(client *dns.Client, address string, request *dns.Msg) (*dns.Msg, error) {
	connection, err := client.Dial(address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if stream, isTCP := connection.Conn.(*net.TCPConn); isTCP {
		// Sockets in TIME_WAIT would exhaust the ephemeral ports.
		_ = stream.SetLinger(0)
	}
	response, _, err := client.ExchangeWithConn(request, connection)
	return response, err
}

func listOptions(response *dns.Msg) []dns.EDNS0 {
	if opt := response.IsEdns0(); opt != nil {
		return opt.Option
	}
	return nil
}

func describeFailure(response *dns.Msg) string {
	return fmt.Sprintf("%s, truncated=%t %v", dns.RcodeToString[response.Rcode], response.Truncated, listOptions(response))
}

// Query sends the operation's Question once, and sets its times and Version. If it returns nil, it
// has set the outcome too.
func (r *Recorder) Query(operation *Operation, queryType uint16) *dns.Msg {
	request := new(dns.Msg).SetQuestion(operation.Question, queryType).SetEdns0(udpSize, r.options.Validate != nil)
	request.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: versionOptionCode}}
	response := r.exchange(operation, request, lookupTimeout)
	if response != nil {
		operation.Version = getVersion(response)
	}
	return response
}

func getVersion(response *dns.Msg) string {
	for _, option := range listOptions(response) {
		if local, isLocal := option.(*dns.EDNS0_LOCAL); isLocal && local.Code == versionOptionCode {
			return hex.EncodeToString(local.Data)
		}
	}
	return ""
}

func (r *Recorder) sendLookup(target *register, question view, address string, network Network) Operation {
	operation := Operation{Register: target.name, Kind: Lookup, Question: question.name, Address: address, Network: network}
	var response *dns.Msg
	switch {
	case network == HTTP:
		r.readOverHTTP(&operation, target, question)
	case network == GoClient:
		response = r.queryWithClient(&operation, question.queryType)
	case question.queryType == dns.TypeTXT:
		operation.Network = TCP
		fallthrough
	default:
		response = r.Query(&operation, question.queryType)
	}
	if response == nil {
		return operation
	}
	value, err := target.decodeResponse(question, response)
	operation.IsSplitReferral = target.shape == splitPoint && value%structureCount == cutStructure && question.name != target.getSplitPoint() ||
		target.shape == hostedDelegation && question.name == target.getHost(0)
	if err == nil && value != Absent && target.shape != wildcard && target.shape != splitPoint && !operation.IsSplitReferral && operation.Version == "" {
		err = errors.New("the answer has no version option")
	}
	if err == nil && r.options.Validate != nil && target.zone == r.options.Zone {
		err = r.options.Validate(response)
	}
	operation.SetReadResult(value, err)
	return operation
}

// SetReadResult completes a read with value, or as Invalid if err is not nil.
func (o *Operation) SetReadResult(value Value, err error) {
	o.Value, o.Outcome = value, Succeeded
	if err != nil {
		o.Outcome, o.Detail = Invalid, err.Error()
	}
}

func (r *Recorder) sendUpdate(target *register, operation Operation) Operation {
	switch {
	case operation.Network == HTTP:
		return r.patchOverHTTP(target, operation)
	case operation.Network == GoClient:
		return r.updateWithClient(target, operation)
	case target.shape == largeName || target.shape == splitPoint || target.shape == hostedDelegation:
		operation.Network = TCP
	}
	response := r.exchange(&operation, target.buildUpdate(operation).SetEdns0(udpSize, false), updateTimeout)
	rejection := dns.RcodeNXRrset
	if operation.Expected == Absent {
		rejection = dns.RcodeYXDomain
	}
	switch {
	case response == nil:
	case response.Rcode == dns.RcodeSuccess:
		operation.Outcome = Succeeded
	case response.Rcode == rejection && operation.Kind == CompareAndSwap:
		operation.Outcome = Rejected
	case response.Rcode == dns.RcodeRefused &&
		(r.isRefusalAllowed(target, describeFailure(response)) || r.isReadOnlyRefusal(operation.Call, describeFailure(response))):
		operation.Outcome, operation.Detail = NotApplied, describeFailure(response)
	default:
		operation.Outcome, operation.Detail = Invalid, describeFailure(response)
	}
	return operation
}

// isRefusalAllowed reports whether the documentation lets a valid update of target be refused for reason.
func (r *Recorder) isRefusalAllowed(target *register, reason string) bool {
	return r.isTemporaryRefusal(reason) ||
		(r.options.Validate != nil && target.shape == splitPoint && strings.Contains(reason, "split point"))
}

// AllowReadOnly calls convert. An update that begins before that returns may be refused, and must then have no effect.
func (r *Recorder) AllowReadOnly(convert func()) {
	r.readOnlyUntil.Store(math.MaxInt64)
	convert()
	r.readOnlyUntil.Store(int64(r.GetElapsed()))
}

func (r *Recorder) isReadOnlyRefusal(calledAt time.Duration, reason string) bool {
	return int64(calledAt) < r.readOnlyUntil.Load() && strings.Contains(reason, "read-only at storage format")
}

func (r *Recorder) isTemporaryRefusal(reason string) bool {
	return (r.options.Validate != nil || r.options.IsRebuilt) && temporaryRefusal.MatchString(reason)
}
