package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"filippo.io/age"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// An archive that is encrypted to public keys cannot be read by the next backup. Its age header therefore has a stanza with the
// fingerprints of its zones, which other programs ignore.
const (
	zonesStanzaType = "stripedns-zones-v1"
	// maxStanzaZones keeps the header well below the 2 MiB that age accepts.
	maxStanzaZones  = 100_000
	fingerprintSize = 8
)

// zoneFingerprint identifies a zone of one cluster. It changes with a deletion that the catalog remembers.
type zoneFingerprint [fingerprintSize]byte

func makeFingerprint(clusterID, name string, earlierDeletion kv.CatalogVersion) zoneFingerprint {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", clusterID, earlierDeletion, name))
	return zoneFingerprint(sum[:])
}

func (m *manifest) listFingerprints() (fingerprints []zoneFingerprint) {
	for index := range m.Zones {
		fingerprints = append(fingerprints, makeFingerprint(m.ClusterID, m.Zones[index].Name, m.Zones[index].EarlierDeletion))
	}
	return fingerprints
}

// zonesRecipient adds the stanza to those of a public key.
type zonesRecipient struct {
	age.Recipient
	body []byte
}

// ListZonesInHeader returns a recipient that also lists the zones of state. recipient must be a public key.
func ListZonesInHeader(recipient age.Recipient, state *catalog.State) age.Recipient {
	listing := zonesRecipient{Recipient: recipient}
	for served := range state.VisitZones {
		var earlierDeletion kv.CatalogVersion
		if deleted := state.FindDeletedEntry(served.Name); deleted != nil {
			earlierDeletion = deleted.Version
		}
		fingerprint := makeFingerprint(string(state.HashSecret.GetClusterID()), served.Name.String(), earlierDeletion)
		if listing.body = append(listing.body, fingerprint[:]...); len(listing.body) > maxStanzaZones*fingerprintSize {
			return recipient
		}
	}
	return listing
}

// WrapWithLabels implements age.RecipientWithLabels.
func (r zonesRecipient) WrapWithLabels(fileKey []byte) (stanzas []*age.Stanza, labels []string, err error) {
	if labeled, hasLabels := r.Recipient.(age.RecipientWithLabels); hasLabels {
		stanzas, labels, err = labeled.WrapWithLabels(fileKey)
	} else {
		stanzas, err = r.Wrap(fileKey)
	}
	return append(stanzas, &age.Stanza{Type: zonesStanzaType, Body: r.body}), labels, err
}

// zonesIdentity decrypts nothing, and keeps the stanza.
type zonesIdentity struct{ stanza *age.Stanza }

// Unwrap implements age.Identity.
func (i *zonesIdentity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	if index := slices.IndexFunc(stanzas, func(stanza *age.Stanza) bool { return stanza.Type == zonesStanzaType }); index >= 0 {
		i.stanza = stanzas[index]
	}
	return nil, age.ErrIncorrectIdentity
}

func readFingerprints(path string, identities []age.Identity) (fingerprints []zoneFingerprint, err error) {
	file, err := openSeekable(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header := &zonesIdentity{}
	archive, err := OpenArchive(file, append([]age.Identity{header}, identities...))
	if header.stanza != nil && len(header.stanza.Body)%fingerprintSize == 0 {
		for fingerprint := range slices.Chunk(header.stanza.Body, fingerprintSize) {
			fingerprints = append(fingerprints, zoneFingerprint(fingerprint))
		}
		return fingerprints, nil
	}
	if err != nil {
		return nil, err
	}
	contents, err := readManifest(archive)
	return contents.listFingerprints(), err
}

// KeepEarlierArchive gives the file at path a second name, unless it is empty or s has each of its zones. It returns that name and the
// reason, or empty strings. It must precede the replacement of the file.
func (s Summary) KeepEarlierArchive(path string, identities []age.Identity) (keptPath, reason string, err error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return "", "", nil
	} else if err != nil {
		return "", "", err
	}
	saved := map[zoneFingerprint]bool{}
	for _, fingerprint := range s.fingerprints {
		saved[fingerprint] = true
	}
	switch earlier, err := readFingerprints(path, identities); {
	case err != nil:
		reason = fmt.Sprintf("its zones are unknown (%v)", err)
	case slices.ContainsFunc(earlier, func(fingerprint zoneFingerprint) bool { return !saved[fingerprint] }):
		reason = "it has a zone that was deleted since, or is of another cluster"
	default:
		return "", "", nil
	}
	keptPath = path + info.ModTime().UTC().Format(".20060102T150405.000Z")
	if err := os.Link(path, keptPath); err != nil {
		// An interrupted backup may have made the link.
		if kept, statErr := os.Stat(keptPath); statErr != nil || !os.SameFile(info, kept) {
			//nolint:errorlint // An fs.ErrExist would suggest --replace.
			return "", "", fmt.Errorf("keep the earlier archive, because %s: %v", reason, err)
		}
	}
	return keptPath, reason, nil
}
