package config

import (
	"errors"

	"github.com/pelletier/go-toml/v2"
)

// ApplyInventorySettings applies Cluster.Settings. It skips the keys of earlier releases that no longer exist.
func (c *Config) ApplyInventorySettings(settings string) error {
	var table tomlTable
	if err := decodeTOML("", []byte(settings), &table); err != nil {
		return errors.Unwrap(err)
	}
	if limits, isTable := table["limits"].(tomlTable); isTable {
		delete(limits, "min_flood_budget")
		delete(limits, "max_flood_budget")
	}
	content, err := toml.Marshal(table)
	if err != nil {
		return err
	}
	return errors.Unwrap(decodeTOML("", content, c))
}
