package main

import (
	"os"

	"golang.org/x/term"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// showsProgress is false in a scheduled job, whose output on standard error is often taken for a failure.
func showsProgress() bool { return term.IsTerminal(int(os.Stderr.Fd())) }

// startScanProgress prints how many records the exports of zones have read, until stop is called.
func startScanProgress(zones *zoneio.Cluster) (stop func()) {
	if !showsProgress() {
		return func() {}
	}
	return zones.ReportExports(printProgress)
}

// getRestoreProgress returns backup.RestoreOptions.Progress.
func getRestoreProgress() func(catalog.Name, zoneio.Progress) {
	if !showsProgress() {
		return nil
	}
	return func(name catalog.Name, progress zoneio.Progress) {
		printMessage("zone %s: %s", name, formatProgress(progress))
	}
}
