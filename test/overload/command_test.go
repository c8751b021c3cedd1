package overload_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// execute returns the standard output of a command.
func (f *fixture) execute(arguments ...string) (string, error) {
	result := f.cluster.Execute(arguments...)
	if result.ExitCode != 0 {
		return "", errors.New(strings.TrimSpace(result.Stderr))
	}
	return result.Stdout, nil
}

// createZones returns an operation that calls create for a new zone of nameCount names, and looks up the last name.
// The zones with a batch ID that is divisible by 10 are exported and verified after the overload.
func (f *fixture) createZones(nameCount int, create func(clientIndex int, zone string) error) operation {
	formatApex := func(batchID int) string { return strconv.Itoa(batchID) + "." + workloadZone }
	f.verify = func() {
		for batchID := range f.acknowledgedBatches.Range {
			if id := batchID.(int); id%10 == 0 {
				require.NoError(f.t, checkMasterFile(strings.NewReader(f.cluster.Run("zone", "export", formatApex(id))), nameCount))
			}
		}
	}
	return func(clientIndex int) error {
		return f.writeBatch(func(batchID int) error {
			if err := create(clientIndex, formatApex(batchID)); err != nil {
				return err
			}
			return f.lookUpOnce(clientIndex, formatName(formatApex(batchID), 0, nameCount-1), 0)
		})
	}
}

func prepareImports(f *fixture) operation {
	nameCount := *largeZoneSize / 2
	path := harness.WriteFile(f.t, "import.zone", formatRecords(nameCount))
	return f.createZones(nameCount, func(_ int, zone string) error {
		_, err := f.execute("zone", "import", "--quiet", "--origin", zone, path)
		return err
	})
}

func prepareExports(f *fixture) operation {
	f.cluster.ImportZone(formatZone(workloadZone, *largeZoneSize))
	directory := f.t.TempDir()
	return func(clientIndex int) error {
		if clientIndex%2 == 0 {
			text, err := f.execute("zone", "export", workloadZone)
			if err != nil {
				return err
			}
			return checkMasterFile(strings.NewReader(text), *largeZoneSize)
		}
		path := filepath.Join(directory, strconv.Itoa(clientIndex)+".zip")
		if _, err := f.execute("backup", "--unencrypted", path); err != nil {
			return err
		}
		return errors.Join(checkBackup(path), os.Remove(path))
	}
}

func checkBackup(path string) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("%w: %w", errWrongData, err)
	}
	defer func() { _ = archive.Close() }()
	for _, file := range archive.File {
		if content, err := file.Open(); err == nil && checkMasterFile(content, *largeZoneSize) == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: no file of the backup holds zone %s", errWrongData, workloadZone)
}

// ownedZoneCount is the number of clients that each change a zone of their own.
const ownedZoneCount = 10

func formatOwnedZone(clientIndex int) string { return strconv.Itoa(clientIndex) + "." + workloadZone }

func (f *fixture) importOwnedZones(nameCount int) {
	for index := range ownedZoneCount {
		f.cluster.ImportZone(formatZone(formatOwnedZone(index), nameCount))
	}
}

// readLatestSerial returns a serial that covers every acknowledged update, and the records of the client's zone.
func (f *fixture) readLatestSerial(clientIndex int) (string, *inventory, error) {
	records, err := f.transferZone(clientIndex, new(dns.Msg).SetAxfr(formatOwnedZone(clientIndex)))
	if err != nil {
		return "", nil, err
	}
	return strconv.Itoa(int(records.serial)), records, nil
}

// prepareUndos adds 20,000 names to a zone, and reverts their serials.
func prepareUndos(f *fixture) operation {
	const batchCount, nameCount = 20, 1000
	f.importOwnedZones(nameCount)
	return func(clientIndex int) error {
		zone := formatOwnedZone(clientIndex)
		from, before, err := f.readLatestSerial(clientIndex)
		for index := 0; index < batchCount && err == nil; index++ {
			err = f.addBatch(clientIndex, "tcp", zone, zone, nameCount)
		}
		if err != nil {
			return err
		}
		to, _, err := f.readLatestSerial(clientIndex)
		if err != nil {
			return err
		}
		if _, err := f.execute("zone", "undo", zone, "--from", from, "--to", to, "--yes"); err != nil {
			return err
		}
		_, after, err := f.readLatestSerial(clientIndex)
		if err == nil && !maps.Equal(before.batches, after.batches) {
			return fmt.Errorf("%w: zone %s has the batches %v after the undo, expected %v", errWrongData, zone, after.batches, before.batches)
		}
		return err
	}
}

// prepareRestores makes an encrypted backup of all zones, adds a batch to one, and restores that zone.
func prepareRestores(f *fixture) operation {
	nameCount, directory := *largeZoneSize/ownedZoneCount, f.t.TempDir()
	f.importOwnedZones(nameCount)
	return func(clientIndex int) error {
		zone, path := formatOwnedZone(clientIndex), filepath.Join(directory, strconv.Itoa(clientIndex)+".age")
		if _, err := f.execute("backup", "--replace", path); err != nil {
			return err
		}
		before, err := f.execute("zone", "export", zone)
		if err != nil {
			return err
		}
		if err := f.addBatch(clientIndex, "udp", zone, zone, 1); err != nil {
			return err
		}
		if _, err := f.execute("restore", "--replace", "--zone", zone, path); err != nil {
			return err
		}
		after, err := f.execute("zone", "export", zone)
		if err != nil {
			return err
		}
		if actual, expected := strings.Count(after, "\n"), strings.Count(before, "\n"); actual != expected {
			return fmt.Errorf("%w: zone %s has %d lines after the restore, expected %d", errWrongData, zone, actual, expected)
		}
		return checkMasterFile(strings.NewReader(after), nameCount)
	}
}
