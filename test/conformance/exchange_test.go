package conformance

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/config"
)

const exchangeTimeout = 10 * time.Second

// request is a packed message with what its response is checked against.
type request struct {
	message  *dns.Msg
	packed   []byte
	expected expectation
	// secret and mac are empty if the message is not signed.
	secret, mac string
}

// newRequest signs message as mode, the "tsig" field of an update step, says.
func newRequest(message *dns.Msg, key config.TSIG, mode string, expected expectation) (r request, err error) {
	r = request{message: message, expected: expected}
	signedAt := time.Now().Unix()
	switch mode {
	case "":
	case "none":
		r.packed, err = message.Pack()
		return r, err
	case "unknown_key":
		key.Name = "unknown-key."
	case "wrong_secret":
		key.Secret = base64.StdEncoding.EncodeToString([]byte("not the secret of the cluster key"))
	case "uppercase_key_name":
		key.Name = strings.ToUpper(key.Name)
	case "clock_skew_60s":
		signedAt -= 60
	case "clock_skew_3600s":
		signedAt -= 3600
	default:
		return r, fmt.Errorf("unknown TSIG mode %q", mode)
	}
	r.secret = key.Secret
	r.packed, r.mac, err = dns.TsigGenerate(message.SetTsig(key.Name, dns.Fqdn(key.Algorithm), 300, signedAt), key.Secret, "", false)
	return r, err
}

// run sends the request over transport; if that is empty, over UDP and after a truncation over TCP.
func (r *request) run(address, transport string) error {
	connection, err := dial(cmp.Or(transport, "udp"), address)
	if err != nil {
		return err
	}
	defer connection.Close()
	if _, err := connection.Write(r.packed); err != nil {
		return err
	}
	packed, response, err := readResponse(connection)
	if err != nil {
		return err
	}
	sizeLimit := dns.MinMsgSize
	if opt := r.message.IsEdns0(); opt != nil {
		sizeLimit = max(sizeLimit, int(opt.UDPSize()))
	}
	if transport != "tcp" && len(packed) > sizeLimit {
		return fmt.Errorf("UDP response of %d bytes, expected at most %d", len(packed), sizeLimit)
	}
	if response.Truncated && transport == "" {
		return r.run(address, "tcp")
	}
	return r.checkResponse(packed, response)
}

// runPipeline sends all requests, whose IDs are their indexes, in one TCP write.
func runPipeline(address string, requests []request) error {
	connection, err := dial("tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	var stream []byte
	pending := map[uint16]request{}
	for _, next := range requests {
		stream = append(append(stream, byte(len(next.packed)>>8), byte(len(next.packed))), next.packed...)
		pending[next.message.Id] = next
	}
	if _, err := connection.Conn.Write(stream); err != nil {
		return err
	}
	for range requests {
		packed, response, err := readResponse(connection)
		if err != nil {
			return err
		}
		answered, isPending := pending[response.Id]
		if !isPending {
			return fmt.Errorf("unexpected response ID %d", response.Id)
		}
		delete(pending, response.Id)
		if err := answered.checkResponse(packed, response); err != nil {
			return err
		}
	}
	return nil
}

func dial(network, address string) (*dns.Conn, error) {
	connection, err := dns.DialTimeout(network, address, exchangeTimeout)
	if err != nil {
		return nil, err
	}
	connection.UDPSize = dns.MaxMsgSize
	return connection, connection.SetDeadline(time.Now().Add(exchangeTimeout))
}

func readResponse(connection *dns.Conn) (packed []byte, response *dns.Msg, err error) {
	if packed, err = connection.ReadMsgHeader(nil); err != nil {
		return nil, nil, err
	}
	response = new(dns.Msg)
	return packed, response, response.Unpack(packed)
}

func (r *request) checkResponse(packed []byte, response *dns.Msg) error {
	return errors.Join(r.expected.checkResponse(r.message, response), r.checkSignature(packed, response))
}

func (r *request) checkSignature(packed []byte, response *dns.Msg) error {
	signature := response.IsTsig()
	switch expected := r.expected.TSIG; {
	case expected == "":
		return nil
	case signature == nil:
		return fmt.Errorf("the response has no TSIG record, expected %s", expected)
	case expected != "verified" && dns.RcodeToString[int(signature.Error)] != expected:
		return fmt.Errorf("TSIG error = %d, expected %s", signature.Error, expected)
	case expected != "verified":
		return nil
	case response.Rcode != dns.RcodeNotAuth:
		return dns.TsigVerify(packed, r.secret, r.mac, false)
	}
	// The library refuses to verify a NOTAUTH response, so sign it again and compare.
	_, mac, err := dns.TsigGenerate(response.Copy(), r.secret, r.mac, false)
	if err == nil && mac != signature.MAC {
		return dns.ErrSig
	}
	return err
}
