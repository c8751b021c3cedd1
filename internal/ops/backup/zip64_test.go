package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zip"
	"github.com/stretchr/testify/require"
)

// writeSparseArchive returns a file whose archive starts at offset.
func writeSparseArchive(t *testing.T, offset int64, write func(*zip.Writer) error) (file *os.File, size int64) {
	file, err := os.Create(filepath.Join(t.TempDir(), "archive.zip"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	_, err = file.Seek(offset, io.SeekStart)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	archive.SetOffset(offset)
	require.NoError(t, write(archive))
	require.NoError(t, archive.Close())
	size, err = file.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	return file, size
}

func TestZIP64FileBeyond4GiBIsReadable(t *testing.T) {
	const content = "www 60 A 192.0.2.1\n"
	for name, test := range map[string]struct {
		copyFile func(*zip.Writer, *zip.File) error
		readZIP  func(io.ReaderAt, int64) (*zip.Reader, error)
	}{
		"new archive in a standard reader": {copyFile, zip.NewReader},
		"archive of storage format 2":      {(*zip.Writer).Copy, readZIP},
	} {
		t.Run(name, func(t *testing.T) {
			// The offset gives the file a ZIP64 field, as a size above 4 GiB does.
			spool, err := zip.NewReader(writeSparseArchive(t, 5<<30, func(archive *zip.Writer) error {
				file, err := archive.Create("zones/1.zone")
				if err == nil {
					_, err = io.WriteString(file, content)
				}
				return err
			}))
			require.NoError(t, err)
			archive, err := test.readZIP(writeSparseArchive(t, 6<<30, func(archive *zip.Writer) error { return test.copyFile(archive, spool.File[0]) }))
			require.NoError(t, err)
			file, err := archive.File[0].Open()
			require.NoError(t, err)
			actual, err := io.ReadAll(file)
			require.NoError(t, err)
			require.Equal(t, content, string(actual))
		})
	}
}
