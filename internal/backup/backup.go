// Package backup writes the zones and credentials of a cluster to one archive, and restores them.
//
// An archive is a ZIP file with one RFC 1035 master file per zone and a JSON manifest. Each zone is
// a consistent snapshot; different zones are read at different times.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zip"

	"github.com/stripedns/stripedns/internal/admin"
	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/transfer"
)

const (
	formatVersion = 1
	manifestName  = "manifest.json"
)

type manifest struct {
	Format      int               `json:"format"`
	CreatedAt   time.Time         `json:"created_at"`
	Zones       []zoneEntry       `json:"zones"`
	Credentials []credentialEntry `json:"credentials"`
}

type zoneEntry struct {
	// Name is in presentation format.
	Name string `json:"name"`
	// File is the name of the master file in the archive.
	File string `json:"file"`
}

// Summary counts what was saved or restored.
type Summary struct{ ZoneCount, CredentialCount int }

func (s Summary) String() string {
	return admin.FormatCount(s.ZoneCount, "zone") + " and " + admin.FormatCount(s.CredentialCount, "credential")
}

// Write saves every zone and credential to output. A zone that is deleted meanwhile is left out.
func Write(ctx context.Context, cluster *transfer.Cluster, output io.Writer) (Summary, error) {
	state, err := cluster.Catalog.Refresh(ctx)
	if err != nil {
		return Summary{}, err
	}
	archive := zip.NewWriter(output)
	contents := manifest{Format: formatVersion, CreatedAt: time.Now().UTC()}
	create := func(name string) (io.Writer, error) {
		return archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: contents.CreatedAt})
	}
	for index, zone := range state.ListZones() {
		// A zone's name can hold any byte, so it is not used as a file name.
		entry := zoneEntry{Name: zone.Name.String(), File: fmt.Sprintf("zones/%d.zone", index+1)}
		file, err := create(entry.File)
		if err == nil {
			err = cluster.ExportText(ctx, []byte(zone.Name), file)
		}
		if err == nil {
			contents.Zones = append(contents.Zones, entry)
		} else if !errors.Is(err, meta.ErrNotFound) {
			return Summary{}, fmt.Errorf("back up zone %s: %w", entry.Name, err)
		}
	}
	for _, credential := range state.ListCredentials() {
		contents.Credentials = append(contents.Credentials, encodeCredential(credential))
	}
	file, err := create(manifestName)
	if err != nil {
		return Summary{}, err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(contents); err != nil {
		return Summary{}, err
	}
	return Summary{len(contents.Zones), len(contents.Credentials)}, archive.Close()
}
