// Command etcdput writes a generated zone to etcd in the format of CoreDNS's etcd plugin, and
// prints the rate and latency of its Put calls in the JSON format of `stripedns bench run`.
//
// It encodes the one gRPC call that it needs, so that the module does not depend on etcd's client.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
)

const (
	putTimeout = 30 * time.Second
	// grpcHeaderSize covers a message's compression flag and length.
	grpcHeaderSize = 5
	// The field numbers of etcdserverpb.PutRequest.
	keyField, valueField = 1, 2
)

func main() {
	zonePath := flag.String("zone", "", "`FILE` from stripedns bench generate")
	endpoints := flag.String("endpoints", "", "comma-separated client `URLs` of the etcd members")
	clientCount := flag.Int("clients", 512, "number of calls in flight")
	duration := flag.Duration("duration", 0, "write the names repeatedly for this time; 0 writes each once")
	flag.Parse()
	if err := run(*zonePath, strings.Split(*endpoints, ","), *clientCount, *duration); err != nil {
		log.Fatal(err)
	}
}

func run(zonePath string, endpoints []string, clientCount int, duration time.Duration) error {
	zone, err := registry.LoadZone(zonePath)
	if err != nil {
		return err
	}
	if clientCount < 1 || endpoints[0] == "" {
		return errors.New("expected -endpoints, and -clients of at least 1")
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client := &http.Client{Transport: transport, Timeout: putTimeout}

	var putCount atomic.Int64
	var mutex sync.Mutex // guards series
	series := report.Series{Name: report.SeriesUpdates}
	start, nameCount := time.Now(), int64(zone.Spec().NameCount)
	group, ctx := errgroup.WithContext(context.Background())
	for number := range clientCount {
		group.Go(func() error {
			builder := zone.NewBuilder()
			for {
				index, sentAt := putCount.Add(1)-1, time.Since(start)
				if duration == 0 && index >= nameCount || duration > 0 && sentAt >= duration {
					return nil
				}
				if err := callPut(ctx, client, endpoints[number%len(endpoints)], encodePut(zone, builder, uint32(index%nameCount))); err != nil {
					return err
				}
				latency := time.Since(start) - sentAt
				mutex.Lock()
				interval := series.GetInterval(sentAt)
				interval.Scheduled++
				interval.RecordLatency(latency)
				mutex.Unlock()
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	result := report.Result{Title: "etcd Put", Start: start, Duration: time.Since(start), Series: []report.Series{series}}
	content, err := result.EncodeJSON()
	_, writeErr := os.Stdout.Write(content)
	return cmp.Or(err, writeErr)
}

// encodePut returns a gRPC message that stores the address, or the first name server, of a name.
func encodePut(zone *registry.Zone, builder *registry.Builder, index uint32) []byte {
	labels := dns.SplitDomainName(zone.FormatName(index))
	slices.Reverse(labels)
	rrset, _ := builder.BuildAnswer(index, registry.Stamp{})
	value := fmt.Sprintf(`{"host":%q,"ttl":%d}`, rrset[0].AppendDataText(nil), registry.TTL)

	message := make([]byte, grpcHeaderSize)
	message = protowire.AppendString(protowire.AppendTag(message, keyField, protowire.BytesType), "/skydns/"+strings.Join(labels, "/"))
	message = protowire.AppendString(protowire.AppendTag(message, valueField, protowire.BytesType), value)
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-grpcHeaderSize))
	return message
}

func callPut(ctx context.Context, client *http.Client, endpoint string, message []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+"/etcdserverpb.KV/Put", bytes.NewReader(message))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("TE", "trailers")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	// An error without a message has its status in the header.
	if status := cmp.Or(response.Trailer.Get("Grpc-Status"), response.Header.Get("Grpc-Status")); status != "0" {
		return fmt.Errorf("put at %s: gRPC status %q: %s", endpoint, status, cmp.Or(response.Trailer.Get("Grpc-Message"), response.Header.Get("Grpc-Message")))
	}
	return nil
}
