package registry

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const signatureValidity = 365 * 24 * time.Hour

// WriteSignedMasterFile is WriteMasterFile for the zone signed with one new P-256 key, which is then discarded.
func (z *Zone) WriteSignedMasterFile(ctx context.Context, w io.Writer, denial dnssec.Denial) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(z.WriteMasterFile(writer)) }()
	var header []byte
	content, err := zonefile.Read(ctx, reader, zonefile.Options{OnComment: func(line []byte) { header = bytes.Clone(line) }})
	if err != nil {
		return err
	}
	defer content.Close()
	key, err := signer.GenerateKey(dns.ECDSAP256SHA256, true)
	if err != nil {
		return err
	}
	keys := dnssec.Keys{Apex: z.wireOrigin, Signer: key, Now: time.Now().Unix(), Signing: &zonekeys.Signing{
		Policy: zonekeys.SigningPolicy{IsOptOut: denial == dnssec.NSEC3OptOut, ValiditySeconds: int64(signatureValidity.Seconds())}, KeyTTL: TTL,
		Keys: []zonekeys.SigningKey{{Data: key.Public, IsKSK: true, State: zonekeys.KeyActive}, {Data: key.Public, State: zonekeys.KeyActive}},
	}}
	output, soa := bufio.NewWriterSize(w, writeSize), content.SOA.ToRecord(z.wireOrigin, 0)
	fmt.Fprintf(output, "%s\n%s", header, zonefile.AppendRecord(nil, &soa))
	var mutex sync.Mutex
	err = keys.SignZone(ctx, content, denial.NewChain(), content.SOA.GetSerial(0), func(records []zone.Record) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		for index := 0; index < len(records) && err == nil; index++ {
			if records[index].Type != dns.TypeSOA {
				_, err = output.Write(zonefile.AppendRecord(output.AvailableBuffer(), &records[index]))
			}
		}
		return err
	})
	return cmp.Or(err, output.Flush())
}
