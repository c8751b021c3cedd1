package main

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	sampleInterval = time.Second
	// maxSaturatedIdleShare is the share of idle time below which cores count as saturated.
	maxSaturatedIdleShare = 0.1
)

// readIdleTime returns the mean time for which cores have been idle since the boot, or 0 if that is unknown.
func readIdleTime(cores []int) time.Duration {
	filesystem, _ := procfs.NewDefaultFS() // Without /proc, the read fails too.
	stat, _ := filesystem.Stat()
	var seconds float64
	for _, core := range cores {
		seconds += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return time.Duration(seconds / float64(len(cores)) * float64(time.Second))
}

// sampleSaturation samples the use of cores, by any process, until stop is called. stop returns the share of saturated samples.
func sampleSaturation(cores []int) (stop func() float64) {
	share := make(chan float64)
	go func() {
		ticker := time.NewTicker(sampleInterval)
		defer ticker.Stop()
		var sampleCount, saturatedCount float64
		for idleTime := readIdleTime(cores); ; {
			select {
			case share <- saturatedCount / max(sampleCount, 1):
				return
			case <-ticker.C:
				previous := idleTime
				idleTime, sampleCount = readIdleTime(cores), sampleCount+1
				if (idleTime - previous).Seconds() < maxSaturatedIdleShare*sampleInterval.Seconds() {
					saturatedCount++
				}
			}
		}
	}()
	return func() float64 { return <-share }
}
