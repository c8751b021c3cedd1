package config

import (
	"io"
	"log/slog"
)

// NewLogger returns a logger of the configured format that writes the records of at least level to output.
func (l Log) NewLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if l.Format == LogJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
