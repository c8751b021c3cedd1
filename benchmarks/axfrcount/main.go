// Command axfrcount requests an AXFR from the first server of a cluster and reads it to the end.
//
// It only adds up the answer counts of the messages, because dig parses records more slowly than
// the server sends them. It fails unless the transfer has the expected number of records.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/config"
)

const (
	messageTimeout   = time.Minute
	tsigFudgeSeconds = 300
)

func main() {
	clusterPath := flag.String("cluster", "", "cluster.json `FILE`")
	zoneName := flag.String("zone", "bench.test.", "the zone's `NAME`")
	recordCount := flag.Int("records", 0, "the `COUNT` of records in the zone")
	flag.Parse()
	if err := transferZone(*clusterPath, *zoneName, *recordCount); err != nil {
		log.Fatal(err)
	}
}

func transferZone(clusterPath, zoneName string, recordCount int) error {
	cluster, err := config.LoadCluster(clusterPath)
	if err != nil {
		return err
	}
	connection, err := dns.Dial("tcp", cluster.Nodes[0].DNS)
	if err != nil {
		return err
	}
	defer connection.Close()
	keyName := dns.Fqdn(cluster.TSIG.Name)
	connection.TsigSecret = map[string]string{keyName: cluster.TSIG.Secret}
	request := new(dns.Msg).SetAxfr(zoneName).SetTsig(keyName, dns.Fqdn(cluster.TSIG.Algorithm), tsigFudgeSeconds, time.Now().Unix())
	if err := connection.WriteMsg(request); err != nil {
		return err
	}
	// The SOA record is sent twice.
	return readRecords(connection, recordCount+1)
}

func readRecords(connection *dns.Conn, expectedCount int) error {
	for actualCount := 0; actualCount != expectedCount; {
		var header dns.Header
		if err := connection.SetReadDeadline(time.Now().Add(messageTimeout)); err != nil {
			return err
		}
		if _, err := connection.ReadMsgHeader(&header); err != nil {
			return fmt.Errorf("after %d records, expected %d: %w", actualCount, expectedCount, err)
		}
		if rcode := int(header.Bits & 0xf); rcode != dns.RcodeSuccess {
			return fmt.Errorf("after %d records: the server answered %s", actualCount, dns.RcodeToString[rcode])
		}
		actualCount += int(header.Ancount)
	}
	return nil
}
