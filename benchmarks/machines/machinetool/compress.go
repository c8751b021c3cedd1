package main

import (
	"compress/gzip"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/bench/report"
)

// mergedIntervalCount intervals of a timeline become one, which makes the files of a large fleet small enough to
// collect. The windows that find the worst second then move in steps of 500 ms.
const mergedIntervalCount = report.IntervalsPerSecond / 2

func newCompressCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "compress",
		Short: "Copy a JSON result from standard input to standard output, with gzip and a coarser timeline",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			content, err := io.ReadAll(command.InOrStdin())
			if err != nil {
				return err
			}
			result, err := report.DecodeJSON(content)
			if err != nil {
				return wrapError("standard input is no result", err)
			}
			return writeCompressedResult(command.OutOrStdout(), result)
		},
	}
}

func writeCompressedResult(w io.Writer, result *report.Result) error {
	for _, series := range result.Series {
		for i := range series.Intervals {
			if offset := i % mergedIntervalCount; offset > 0 {
				series.Intervals[i-offset].Merge(series.Intervals[i])
				series.Intervals[i] = report.Histogram{}
			}
		}
	}
	content, err := result.EncodeJSON()
	writer := gzip.NewWriter(w)
	_, writeErr := writer.Write(content)
	return errors.Join(err, writeErr, writer.Close())
}
