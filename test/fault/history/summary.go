package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// Summarize returns the number of operations of each kind and outcome, and their latencies.
func Summarize(operations []Operation) string {
	latencies := map[string][]time.Duration{}
	for _, operation := range operations {
		key := fmt.Sprintf("%-16s %-13s", operation.Kind, operation.Outcome)
		latencies[key] = append(latencies[key], (operation.Return - operation.Call).Round(100*time.Microsecond))
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations\n", len(operations))
	for _, key := range slices.Sorted(maps.Keys(latencies)) {
		sorted := slices.Sorted(slices.Values(latencies[key]))
		fmt.Fprintf(&text, "%s %8d  p50 %v  p99 %v\n", key, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*99/100])
	}
	return text.String()
}

// Save writes operations to path, one JSON object per line.
func Save(path string, operations []Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for i := 0; i < len(operations) && err == nil; i++ {
		err = encoder.Encode(operations[i])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
