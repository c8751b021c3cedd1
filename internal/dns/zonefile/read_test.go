package zonefile

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	fileHeader = "$ORIGIN test.\n$TTL 300\n@ SOA ns hostmaster 1 2 3 4 5\n"
	soaLine    = "test. 300 IN SOA ns.test. hostmaster.test. 1 2 3 4 5"
)

// smallLimits puts every entry in its own chunk, and every block in the file.
var smallLimits = limits{chunkSize: 1, blockSize: 16, bucketSize: 1 << 20}

// listRecords closes content and returns its sorted lines. It checks that each record is in its stripe.
func listRecords(t testing.TB, content *Zone) (lines []string) {
	t.Helper()
	defer content.Close()
	var previousRank uint32
	err := content.VisitStripes(t.Context(), crc32.ChecksumIEEE, func(name, value []byte) error {
		rank := crc32.ChecksumIEEE(name)
		if rank < previousRank {
			return fmt.Errorf("rank %d follows %d", rank, previousRank)
		}
		previousRank = rank
		records, err := zone.ListRecords(value, content.Layout.Apex)
		for _, record := range records {
			if actual := content.Layout.Route(record.Name).Stripe; string(actual) != string(name) {
				return fmt.Errorf("%q is stored in %q, but routed to %q", record.Name, name, actual)
			}
			lines = append(lines, strings.ReplaceAll(strings.TrimSuffix(string(AppendRecord(nil, &record)), "\n"), "\t", " "))
		}
		return err
	})
	if err != nil || int64(len(lines)) != content.RecordCount {
		t.Fatalf("%d records, expected %d: %v", len(lines), content.RecordCount, err)
	}
	slices.Sort(lines)
	return lines
}

func readLines(t testing.TB, text string, options Options) ([]string, error) {
	t.Helper()
	content, err := Read(t.Context(), strings.NewReader(text), options)
	if err != nil {
		return nil, err
	}
	return listRecords(t, content), nil
}

// expectLines reads text as a backup, so that it needs no NS record.
func expectLines(t *testing.T, text string, expected ...string) {
	t.Helper()
	slices.Sort(expected)
	for _, sizes := range []*limits{nil, &smallLimits, {chunkSize: 40, blockSize: 16, bucketSize: 1 << 20}} {
		if actual, err := readLines(t, text, Options{limits: sizes, IsRestore: true}); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q with limits %v:\n  actual %q, %v\nexpected %q", text, sizes, actual, err, expected)
		}
	}
}

func TestEncodingsAndLineEndings(t *testing.T) {
	text := fileHeader + "a TXT plain ; comment\n\n\tTXT ( \"é\"\n \"(;\" )\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, variant := range []string{
		text, utf16, "\ufeff" + text, strings.TrimSuffix(text, "\n"), strings.Replace(text, "a TXT", "\ufeffa TXT", 1),
		strings.ReplaceAll(text, "\n", "\r\n"), strings.ReplaceAll(text, "\n", "\r"), strings.ReplaceAll(text, "\n", " \t\n"),
	} {
		expectLines(t, variant, soaLine, `a.test. 300 IN TXT "plain"`, `a.test. 300 IN TXT "\195\169" "(;"`)
	}
}

func TestInheritedFields(t *testing.T) {
	expectLines(t, fileHeader+"A 60 in a 192.0.2.1\n$origin sub\n; comment\n in 1h30m txt x\n$ttl 1w\n MX 0 @\nb NS c\n",
		soaLine, "a.test. 60 IN A 192.0.2.1", `a.test. 5400 IN TXT "x"`, "a.test. 604800 IN MX 0 sub.test.", "b.sub.test. 604800 IN NS c.sub.test.")
	expectLines(t, soaLine+"\na.test. A 192.0.2.1\nb.test. 7 A 192.0.2.1\n 8 TXT x\nc.test. A 192.0.2.1\n TXT x",
		soaLine, "a.test. 300 IN A 192.0.2.1", "b.test. 7 IN A 192.0.2.1", `b.test. 8 IN TXT "x"`, "c.test. 8 IN A 192.0.2.1", `c.test. 8 IN TXT "x"`)
	expectLines(t, "test. SOA ns.test. hostmaster.test. 1 2 3 4 5\na.test. 9 TXT x\n A 192.0.2.1",
		strings.Replace(soaLine, "300", "5", 1), `a.test. 9 IN TXT "x"`, "a.test. 5 IN A 192.0.2.1")
}

func TestDuplicatesAndTTLs(t *testing.T) {
	expectLines(t, fileHeader+"a 70 NS X\nb TXT x\nA 60 NS y\na 80 NS x\n"+soaLine,
		soaLine, "a.test. 60 IN NS X.test.", "a.test. 60 IN NS y.test.", `b.test. 300 IN TXT "x"`)
}

func TestTTLWithTheHighestBitIsZero(t *testing.T) {
	text := fileHeader + "a 2147483648 TXT x\nb 2147483647 TXT x\n$TTL 4294967295\nc TXT x"
	expectLines(t, text, soaLine, `a.test. 0 IN TXT "x"`, `b.test. 2147483647 IN TXT "x"`, `c.test. 0 IN TXT "x"`)
	content, err := Read(t.Context(), strings.NewReader(text), Options{IsRestore: true})
	require.NoError(t, err)
	defer content.Close()
	require.EqualValues(t, 2, content.ClearedTTLCount.Load())
}

func TestRestoreKeepsATruncatedNSEC3PARAMRecord(t *testing.T) {
	expectLines(t, fileHeader+`@ NSEC3PARAM \# 2 0100`, soaLine, `test. 300 IN NSEC3PARAM \# 2 0100`)
}

func TestGenerate(t *testing.T) {
	expectLines(t, fileHeader+"$GENERATE 9-11/2 h${1,3,x} A 192.0.2.$\n$GENERATE 26-26 ${0,3,n} 60 MX \"$ m$$\\$\"\n",
		soaLine, "h00a.test. 300 IN A 192.0.2.9", "h00c.test. 300 IN A 192.0.2.11", `a.1.test. 60 IN MX 26 m\$\$.test.`)
}

func TestGeneratePassesItsTTLOn(t *testing.T) {
	const records = "$GENERATE 1-1 h$ 70 A 192.0.2.$\nnext A 192.0.2.9\n"
	generated := "h1.test. 70 IN A 192.0.2.1"
	expectLines(t, fileHeader+records, soaLine, generated, "next.test. 300 IN A 192.0.2.9")
	expectLines(t, soaLine+"\n$ORIGIN test.\n"+records, soaLine, generated, "next.test. 70 IN A 192.0.2.9")
}

func TestGenerateRemovesOneLevelOfQuotes(t *testing.T) {
	expectLines(t, fileHeader+`$GENERATE 1-1 rack$ TXT "\"row $\" \"hall; b\""`, soaLine, `rack1.test. 300 IN TXT "row 1" "hall; b"`)
}

// The text stands for 10^9 records, so the test times out if the reading continues.
func TestGenerateStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	options := Options{FindReplaced: func([]byte) (*zone.SOA, error) { cancel(); return nil, nil }}
	_, err := Read(ctx, strings.NewReader(fileHeader+strings.Repeat("$GENERATE 1-65536 h$ A 192.0.2.1\n", 15_000)), options)
	require.ErrorIs(t, err, context.Canceled)
}

func TestSavedTransferWithSignature(t *testing.T) {
	expectLines(t, soaLine+"\n"+soaLine+"\nadmin.\t\t0\tANY\tTSIG\thmac-sha256. 1799412000 300 32 AAAA 1 NOERROR 0\n", soaLine)
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"a A 192.0.2.256":                      `line 4: A record: address: invalid IPv4 address "192.0.2.256"`,
		"a AAAA 192.0.2.1\nb BAD":              `line 4: AAAA record: address: invalid IPv6 address`,
		"a A 192.0.2.1\nb A":                   "line 5: A record: the data is missing",
		"a A 1\n$TTL x":                        "line 4: A record",
		"a CH TXT x":                           `line 4: class "CH" is not supported`,
		"a 60 IN":                              "line 4: the record has no type",
		"a 4294967296 TXT x":                   "line 4: TTL or timer",
		"a WRONG x":                            `line 4: unknown record type "WRONG"`,
		"a TXT (\n\"x\n)":                      "line 5: quoted string does not end",
		"a TXT ( x\nb TXT y":                   `line 4: "(" is never closed`,
		"a TXT x )":                            `line 4: ")" has no matching`,
		"a TXT " + strings.Repeat("x", 256):    "line 4: TXT record: text: a string of 256 bytes",
		"a TXT " + strings.Repeat("x ", 1<<19): "line 4: the line is longer",
		"münchen A 192.0.2.1":                  `line 4: name "münchen": it is not ASCII: write it as xn--mnchen-3ya`,
		"a..b A 192.0.2.1":                     `line 4: name "a..b": empty label`,
		"a.example. A 192.0.2.1":               "line 4: name a.example. is outside the zone test.",
		"a MX 10":                              "line 4: MX record: name: it is missing",
		"a TLSA x 1 1 ab":                      "line 4: TLSA record: usage: invalid number",
		"a DS 1 13 2 abcd":                     "line 4: invalid DS data",
		`a TYPE999 \# 2 ab`:                    `line 4: TYPE999 record: \# gives the length "2", but 1 bytes follow`,
		`a NS \# 2 c00c`:                       "line 4: invalid NS data",
		`a AXFR \# 0`:                          "line 4: type AXFR cannot be stored",
		"*.a NS b":                             "line 4: an NS record cannot be at a wildcard",
		"@ DS 1 13 9 00":                       "line 4: a DS record cannot be at the zone apex",
		"www NSEC3 1 0 0 - 2t7b4g4vsa5smi47k61mv5bv1a22bojr": "line 4: the owner of an NSEC3 record",
		`$GENERATE 1-1 a TXT "b;c"`:                          `line 4: the generated record has a ";"`,
		"a NS b":                                             "the zone test. has no NS record",
		"$DATE 1":                                            `line 4: unknown directive "$DATE"`,
		"$INCLUDE other":                                     "line 4: $INCLUDE: it is allowed only",
		"$GENERATE 0-65536 a$ TXT x":                         "line 4: invalid $GENERATE range",
		"$GENERATE 0-1 a${-1} TXT x":                         "line 4: invalid $GENERATE modifier",
		"a CNAME b\nb TXT x\na TXT x":                        "line 6: a.test. CNAME: CNAME and other data (TXT) at one name; see also line 4",
		"a CNAME b\na CNAME c":                               "line 5: a.test. CNAME: more than one record",
		"a NS b\na DNAME c":                                  "line 5: a.test. DNAME: DNAME and other data (NS)",
		"@ SOA a b 2 2 3 4 5":                                "line 4: test. SOA: more than one record",
		"a SOA a b 1 2 3 4 5":                                "line 4: a.test. SOA: SOA record is not at the zone apex",
		"$GENERATE 1-5000 a AAAA ::$":                        "line 4: a.test. AAAA: size limit exceeded",
		"$GENERATE 1-65000 x$.* AAAA ::1":                    "line 4: size limit exceeded",
	} {
		for _, sizes := range []*limits{nil, &smallLimits} {
			_, err := readLines(t, fileHeader+text, Options{limits: sizes})
			if _, isContentError := errors.AsType[*Error](err); !isContentError || !strings.HasPrefix(err.Error(), expected) {
				t.Errorf("%.50q: error %v, expected %s", text, err, expected)
			}
		}
	}
}

func TestIncompleteZones(t *testing.T) {
	for text, expected := range map[string]string{
		"; only a comment":         "has no records",
		"$ORIGIN test.\n@ 1 NS a":  "has no SOA record",
		"$ORIGIN test.\n@ NS a":    "line 2: the record has no TTL",
		"test. 1 NS a.":            "the zone's name is unknown",
		"@ 1 SOA a b 1 2 3 4 5":    `line 1: "@" needs an origin`,
		" 1 SOA a. b. 1 2 3 4 5":   "line 1: the line starts with white space",
		"test 1 SOA a b 1 2 3 4 5": "line 1: name \"test\": name is relative",
	} {
		if _, err := readLines(t, text, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %s", text, err, expected)
		}
	}
}

func TestInclude(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "zones")
	err := os.Mkdir(directory, 0o700)
	for name, text := range map[string]string{"../outside": "o TXT x", "part": "@ TXT included", "faulty": "\nx BAD", "loop": "$INCLUDE loop"} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	shared := filepath.Join(parent, "shared")
	err = errors.Join(err, os.WriteFile(shared, []byte("@ TXT included"), 0o600), os.Chmod(shared, 0o644))
	private := filepath.Join(parent, "private")
	err = errors.Join(err, os.Mkdir(private, 0o700), os.Link(shared, filepath.Join(private, "readable")))
	if err = errors.Join(err, os.Symlink("../outside", filepath.Join(directory, "link"))); err != nil {
		t.Fatal(err)
	}
	included := `a.test. 300 IN A 192.0.2.1;a.test. 300 IN TXT "x";sub.test. 300 IN TXT "included";` + soaLine
	for text, expected := range map[string]string{
		"a A 192.0.2.1\n$INCLUDE part sub\n TXT x":                        included,
		"a A 192.0.2.1\n$INCLUDE \"" + directory + "/part\" sub\na TXT x": included,
		"$INCLUDE part\nx BAD":                                            "main: line 5: unknown record type",
		"$INCLUDE faulty":                                                 "faulty: line 2: unknown record type",
		"a A 192.0.2.1\n$INCLUDE ../shared sub\n TXT x":                   included,
		"a A 192.0.2.1\n$INCLUDE " + shared + " sub\n TXT x":              included,
		"$INCLUDE absent":                                                 "no such file",
		"$INCLUDE loop":                                                   "files are nested",
		"$INCLUDE ../outside":                                             "that every user may read",
		"$INCLUDE ../private/readable":                                    "private has mode drwx------",
		"$INCLUDE /":                                                      "must be a regular file",
		"$INCLUDE link":                                                   "that every user may read",
		"$INCLUDE " + parent + "/outside":                                 "that every user may read",
	} {
		path := filepath.Join(directory, "main")
		require.NoError(t, os.WriteFile(path, []byte(fileHeader+text), 0o600))
		content, err := ReadFile(t.Context(), path, Options{IsRestore: true})
		actual := fmt.Sprint(err)
		if err == nil {
			actual = strings.Join(listRecords(t, content), ";")
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%q: actual %s, expected %s", text, actual, expected)
		}
	}
}

// Large subtrees are found in a bucket that is sorted in memory, and in one that is too large for that.
func TestShuffledZoneWithLargeSubtrees(t *testing.T) {
	lines := []string{soaLine, "test. 300 IN NS ns.example.", `*.co.test. 300 IN TXT "wild"`}
	for index := range 2000 {
		for _, parent := range []string{"test.", "co.test.", "deep.org.test.", fmt.Sprintf("small%d.test.", index/10)} {
			lines = append(lines, fmt.Sprintf("n%d.%s 300 IN A 192.0.2.1", index, parent), fmt.Sprintf("ns.n%d.%s 300 IN AAAA ::1", index, parent))
		}
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	text := "$ORIGIN test.\n" + strings.Join(lines, "\n")
	slices.Sort(lines)
	for sizes, listedCount := range map[*limits]int{
		nil: 3, {chunkSize: 4096, blockSize: 256, bucketSize: 4096, listedSize: 100}: 3,
		{chunkSize: 4096, blockSize: 256, bucketSize: 4096}: 0, {chunkSize: 4096, blockSize: 256, bucketSize: 1 << 20, listedSize: 60}: 1,
	} {
		directory := t.TempDir()
		content, err := Read(t.Context(), strings.NewReader(text), Options{limits: sizes, TemporaryDirectory: directory})
		require.NoError(t, err)
		expectedSplitPoints := map[string]bool{"\x02co\x04test\x00": true, "\x03org\x04test\x00": false, "\x04deep\x03org\x04test\x00": false}
		// The split points that the catalog does not list have split records.
		splitPoints := maps.Clone(content.Layout.SplitPoints)
		require.Len(t, splitPoints, listedCount)
		require.NoError(t, content.VisitStripes(t.Context(), crc32.ChecksumIEEE, func(name, value []byte) error {
			splitRecord := zone.GetSplitRecord(value)
			require.Equal(t, content.Layout.SplitRecords.Find(name), splitRecord)
			if splitRecord.Exists {
				splitPoints[string(name)] = splitRecord.IsFlagged
			}
			return nil
		}))
		if !maps.Equal(splitPoints, expectedSplitPoints) {
			t.Errorf("limits %v: anchors %v, expected %v", sizes, splitPoints, expectedSplitPoints)
		}
		if files, _ := os.ReadDir(directory); len(files) > 0 || !slices.Equal(listRecords(t, content), lines) {
			t.Errorf("limits %v: the records differ from the input, or %d files are left", sizes, len(files))
		}
	}
}

func TestEnvironmentErrors(t *testing.T) {
	if _, err := readLines(t, fileHeader, Options{limits: &smallLimits, TemporaryDirectory: filepath.Join(t.TempDir(), "missing")}); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("missing temporary directory: error %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Read(ctx, strings.NewReader(fileHeader), Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled context: error %v", err)
	}
}

// FuzzRead requires that chunking changes nothing, and that an accepted zone survives export and import.
func FuzzRead(f *testing.F) {
	f.Add("a 60 A 192.0.2.1\n\tTXT ( \"x;\" ; y\n z )\n$ORIGIN b\n$GENERATE 1-2 h${0,2,x} CNAME @\n")
	f.Add("HTTPS 1 . alpn=\"h2,h3\"\nx LOC 1 N 2 E 3m\nx TYPE999 \\# 1 00")
	f.Fuzz(func(t *testing.T, text string) {
		text = soaLine + "\n$ORIGIN test.\n@ NS ns\nx " + text
		lines, err := readLines(t, text, Options{})
		chunkedLines, chunkedErr := readLines(t, text, Options{limits: &limits{chunkSize: 1, blockSize: 1 << 20, bucketSize: 16 << 20}})
		if (err == nil) != (chunkedErr == nil) || !slices.Equal(lines, chunkedLines) {
			t.Fatalf("in one chunk %q, %v; in many %q, %v", lines, err, chunkedLines, chunkedErr)
		}
		if err != nil {
			return
		}
		if again, err := readLines(t, "$ORIGIN test.\n"+strings.Join(lines, "\n"), Options{}); err != nil || !slices.Equal(again, lines) {
			t.Fatalf("exported %q, imported %q, %v", lines, again, err)
		}
	})
}

// BenchmarkRead reports the time for one name of a registry zone.
func BenchmarkRead(b *testing.B) {
	var text strings.Builder
	text.WriteString(fileHeader + "@ NS ns.example.\n")
	for index := range b.N {
		if label := rand.Uint64() >> 16; index%10 < 7 {
			fmt.Fprintf(&text, "n%[1]x IN NS ns1.provider%[2]d.example.\nn%[1]x IN NS ns2.provider%[2]d.example.\n", label, index%1000)
		} else {
			fmt.Fprintf(&text, "n%[1]x IN A 192.0.2.%[2]d\nn%[1]x IN AAAA 2001:db8::%[2]x\n", label, index%256)
		}
	}
	b.ResetTimer()
	content, err := Read(b.Context(), strings.NewReader(text.String()), Options{})
	if err != nil {
		b.Fatal(err)
	}
	_ = content.Close()
}
