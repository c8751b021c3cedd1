package httpserver

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// CertificateFiles is a certificate that is reloaded when one of its files changes.
type CertificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	// mutex guards the following fields.
	mutex       sync.Mutex
	certificate *tls.Certificate
	// modifiedAt describes the files of certificate, and failedAt the last that could not be loaded.
	modifiedAt, failedAt [2]time.Time
}

// LoadCertificateFiles reads a PEM certificate chain and its key.
func LoadCertificateFiles(certificatePath, keyPath string, logger *slog.Logger) (*CertificateFiles, error) {
	files := &CertificateFiles{certificatePath: certificatePath, keyPath: keyPath, logger: logger}
	files.modifiedAt = files.getModificationTimes()
	return files, files.load()
}

// GetCertificate is a tls.Config.GetCertificate. It keeps the previous certificate while the files are
// invalid, as between the replacement of the first and the second.
func (f *CertificateFiles) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if modifiedAt := f.getModificationTimes(); modifiedAt != f.modifiedAt {
		// Files that fail are read again, because a change of their owner or mode leaves their times as they are.
		if err := f.load(); err == nil {
			f.modifiedAt = modifiedAt
		} else if modifiedAt != f.failedAt {
			f.failedAt = modifiedAt
			f.logger.Warn("keeping the previous HTTPS certificate", "error", err)
		}
	}
	return f.certificate, nil
}

func (f *CertificateFiles) getModificationTimes() (times [2]time.Time) {
	for index, path := range []string{f.certificatePath, f.keyPath} {
		if info, err := os.Stat(path); err == nil {
			times[index] = info.ModTime()
		}
	}
	return times
}

func (f *CertificateFiles) load() error {
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		return fmt.Errorf("load tls.certificate %s with tls.key %s: %w", f.certificatePath, f.keyPath, err)
	}
	f.certificate = &certificate
	return nil
}
