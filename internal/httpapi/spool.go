package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"os"

	"golang.org/x/sync/semaphore"
)

// maxSpoolFiles bounds the disk space of the responses that wait for HTTP/1.0 clients.
const maxSpoolFiles = 16

// bodySpool holds the body of a response until its length is known. HTTP/1.0 has no chunks, so its client
// would otherwise take the end of an aborted connection for the end of the body.
type bodySpool struct {
	fileSlots *semaphore.Weighted
	// head holds the first bytes, up to streamBufferSize, and file the others.
	head []byte
	file *os.File
	size int64
}

func (s *bodySpool) Write(data []byte) (int, error) {
	if s.size += int64(len(data)); s.size <= streamBufferSize {
		s.head = append(s.head, data...)
		return len(data), nil
	}
	if s.file == nil {
		if err := s.createFile(); err != nil {
			return 0, err
		}
	}
	return s.file.Write(data)
}

func (s *bodySpool) createFile() (err error) {
	if !s.fileSlots.TryAcquire(1) {
		return newError(http.StatusServiceUnavailable, "%d large responses over HTTP/1.0 are in progress: retry, or use HTTP/1.1", maxSpoolFiles)
	}
	if s.file, err = os.CreateTemp("", "stripedns-response-"); err != nil {
		s.fileSlots.Release(1)
		return fmt.Errorf("store a large response to an HTTP/1.0 request: %w", err)
	}
	return os.Remove(s.file.Name())
}

func (s *bodySpool) copyTo(writer io.Writer) error {
	_, err := writer.Write(s.head)
	if err == nil && s.file != nil {
		_, err = io.Copy(writer, io.NewSectionReader(s.file, 0, s.size-int64(len(s.head))))
	}
	return err
}

func (s *bodySpool) close() {
	if s.file != nil {
		_ = s.file.Close() // The file has no name, and its content is no longer needed.
		s.fileSlots.Release(1)
	}
}
