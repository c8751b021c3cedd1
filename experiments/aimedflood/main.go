// Command aimedflood prints the queries of measure.sh, in the format of dnsperf: absent names of bench.test. whose NSEC3 hashes
// lie in the first of --parts equal ranges. It sends nothing.
package main

import (
	"bufio"
	"fmt"
	"log"
	"math"
	"os"

	"github.com/spf13/pflag"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

func main() {
	partCount := pflag.Uint32("parts", 1, "number of ranges of hashes")
	nameCount := pflag.Int("names", 100_000, "number of names")
	pflag.Parse()
	output := bufio.NewWriter(os.Stdout)
	var name []byte
	for number, remaining := 0, *nameCount; remaining > 0; number++ {
		name = fmt.Appendf(name[:0], "\x0cx%011d\x05bench\x04test\x00", number)
		if nsec.GetChainPosition(name, 1) <= math.MaxUint32/max(*partCount, 1) {
			remaining--
			_, _ = fmt.Fprintln(output, zone.FormatName(name), "A") // Flush returns the error.
		}
	}
	if err := output.Flush(); err != nil {
		log.Fatal(err)
	}
}
