package config

import (
	"io"
	"log/slog"
)

// NewLogger returns a logger of the configured level and format that writes to output.
func (l Log) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.Level}
	if l.Format == LogJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
