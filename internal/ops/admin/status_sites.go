package admin

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// maxLinkColumns bounds the width of the table of sites. The JSON has every link.
const maxLinkColumns = 8

// writeSites lists each site with its lookups, and with the round trip and the loss to each site of the core.
func writeSites(table io.Writer, sites []clusterstatus.SiteStatus, isComplete bool) {
	var targets, rows []string
	header := "SITE\tREACHABLE\tQUERIES/S\tFAILED\tP50\tP99\tINSIDE"
	for _, site := range sites {
		if site.HasCore && len(targets) < maxLinkColumns {
			targets, header = append(targets, site.Name), header+"\tTO "+site.Name
		}
	}
	for _, site := range sites {
		columns := []string{
			site.Name, fmt.Sprintf("%d/%d\t%.0f", site.ReachableCount, site.ProcessCount, site.QueriesPerSecond),
			clusterstatus.FormatShare(site.FailedShare), formatLatency(site.LookupP50), formatLatency(site.LookupP99), formatLink(site.Links, site.Name),
		}
		for _, target := range targets {
			columns = append(columns, formatLink(site.Links, target))
		}
		rows = append(rows, strings.Join(columns, "\t"))
	}
	writeRows(table, header, rows, isComplete)
}

func formatLink(links []clusterstatus.Link, target string) string {
	index := slices.IndexFunc(links, func(link clusterstatus.Link) bool { return link.To == target })
	if index < 0 {
		return "-"
	}
	text := formatLatency(time.Duration(links[index].RoundTripSeconds * float64(time.Second)))
	if loss := links[index].LossShare; loss > 0 {
		text += fmt.Sprintf(" (%s lost)", clusterstatus.FormatShare(loss))
	}
	return text
}

func formatLatency(latency time.Duration) string {
	switch {
	case latency == 0:
		return "-"
	case latency < 10*time.Millisecond:
		return fmt.Sprintf("%.2fms", 1000*latency.Seconds())
	default:
		return fmt.Sprintf("%.0fms", 1000*latency.Seconds())
	}
}
