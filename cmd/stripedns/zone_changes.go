package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/httpapi"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
)

const (
	// sealTimeout is how long `zone changes` waits for the serial of the latest updates.
	sealTimeout = 3 * time.Second
	// followRetryDelay separates the attempts of --follow while the cluster does not answer.
	followRetryDelay = time.Second
	changeTimeFormat = "2006-01-02T15:04:05.000Z"
	tokenVariable    = "STRIPEDNS_TOKEN"
)

// changesCommand holds the flags of `zone changes`.
type changesCommand struct {
	query                         changefeed.Query
	isJSON                        bool
	cursorPath                    string
	url, tokenPath, authorityPath string
}

type readPageFunc func(context.Context, changefeed.Query) (*changefeed.Page, error)

func newZoneChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes NAME",
		Short: "Print what changed in a zone, when, and with which key or token",
		Long: `Print what changed in a zone, when, and with which key or token.

Each step from one serial to the next starts with a comment, which is followed
by the removed records with "-" and the added ones with "+". The history begins
at the zone's last import, signing or rebuild; see "zone retention".

With --json, --name, --follow, --url or a cursor, the command lists each update
with its credential, and omits the DNSSEC records that the cluster maintains.
It fails if changes after the cursor or --from are no longer kept.`,
		Example: `  stripedns zone changes --cluster cluster.json example. --name shop.example.
  stripedns zone changes --url https://10.0.0.1:8053 --ca ca.pem --token-file audit.token example. --json --follow --cursor-file cursor`,
		Args: cobra.ExactArgs(1),
	}
	c, flags := &changesCommand{query: changefeed.Query{Limit: changefeed.MaxPageLength}}, command.Flags()
	flags.Func("from", "start at serial `N`, or \"now\" (default: the oldest that is kept)", c.query.SetStart)
	to := flags.Uint32("to", 0, "end at serial `N` (default: the present one)")
	flags.Func("name", "list only the records at or below `NAME`", func(text string) (err error) {
		c.query.Name, err = catalog.ParseName(text)
		return err
	})
	flags.Func("cursor", "continue after the change with this `CURSOR`", func(text string) (err error) {
		c.query.Cursor, err = changefeed.ParseCursor(text)
		return err
	})
	flags.StringVar(&c.cursorPath, "cursor-file", "", "continue from the cursor in `FILE` if that exists, and keep it up to date")
	flags.BoolVar(&c.isJSON, "json", false, "print each change as one line of JSON")
	flags.BoolVar(&c.query.IsFollowing, "follow", false, "keep printing new changes, also after an outage")
	flags.StringVar(&c.url, "url", "", "use the HTTP API at `URL` with a token, in place of --cluster")
	flags.StringVar(&c.tokenPath, "token-file", "", "read that token from `FILE` (default $"+tokenVariable+")")
	flags.StringVar(&c.authorityPath, "ca", "", "trust the PEM certificates in `FILE` instead of the system's")
	command.MarkFlagsMutuallyExclusive("follow", "to")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	command.MarkFlagsMutuallyExclusive("cursor", "from")
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("to") {
			c.query.To = to
		}
		if c.url == "" {
			return nil
		}
		return flags.SetAnnotation("cluster", cobra.BashCompOneRequiredFlag, []string{"false"})
	}
	runInSession := withServedZone(command, noTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		if c.query.StartsNow || slices.ContainsFunc([]string{"json", "name", "follow", "cursor", "cursor-file"}, flags.Changed) {
			return c.printFeed(ctx, (&changefeed.Reader{Zones: session.Zones, Zone: served}).ReadPage)
		}
		return c.printSerials(ctx, session, served)
	}).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if c.url == "" {
			return runInSession(command, arguments)
		}
		client, err := c.newClient(arguments[0])
		if err != nil {
			return err
		}
		return runWithTimeout(command, func(ctx context.Context) error { return c.printFeed(ctx, client.ReadPage) })
	}
	return command
}

func (c *changesCommand) newClient(zoneName string) (*changefeed.Client, error) {
	apex, err := catalog.ParseName(zoneName)
	if err != nil {
		return nil, err
	}
	if parsed, err := url.Parse(c.url); err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "" {
		return nil, fmt.Errorf("--url is %q, expected https://HOST:PORT", c.url)
	}
	token, tlsConfig := []byte(os.Getenv(tokenVariable)), &tls.Config{MinVersion: tls.VersionTLS12}
	if c.tokenPath != "" {
		if token, err = os.ReadFile(c.tokenPath); err != nil {
			return nil, err
		}
	}
	if len(token) == 0 {
		return nil, errors.New("--url needs a token in --token-file or $" + tokenVariable)
	}
	if c.authorityPath != "" {
		authorities, err := os.ReadFile(c.authorityPath)
		if tlsConfig.RootCAs = x509.NewCertPool(); err != nil || !tlsConfig.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, cmp.Or(err, fmt.Errorf("--ca %s has no PEM certificate", c.authorityPath))
		}
	}
	return &changefeed.Client{
		HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, Proxy: http.ProxyFromEnvironment}},
		URL:  strings.TrimSuffix(c.url, "/") + httpapi.FormatChangesPath(apex), Token: strings.TrimSpace(string(token)),
	}, nil
}

// printFeed stores the cursor after it has printed a page, so an interruption can repeat entries but omits none.
func (c *changesCommand) printFeed(ctx context.Context, readPage readPageFunc) error {
	query, err := c.loadQuery()
	for hasRead := false; err == nil; {
		page, readErr := readPage(ctx, query)
		switch {
		case readErr != nil && hasRead && query.IsFollowing && ctx.Err() == nil && changefeed.IsTemporary(readErr):
			printMessage("warning: %v; trying again", readErr)
			err = timeutil.Sleep(ctx, followRetryDelay)
			continue
		case readErr != nil:
			return readErr
		}
		err, hasRead = c.printPage(page), true
		if err == nil && c.cursorPath != "" && (query.Cursor == nil || *query.Cursor != page.Cursor) {
			err = storeCursor(os.Stdout, c.cursorPath, page.Cursor)
		}
		if query = query.Continue(page); err != nil || !page.HasMore && !query.IsFollowing {
			break
		} else if !page.HasMore {
			err = timeutil.Sleep(ctx, changefeed.PollInterval)
		}
	}
	return err
}

// syncer is the part of os.File that storeCursor uses.
type syncer interface{ Sync() error }

// storeCursor makes output durable first, so that a power loss cannot keep the cursor and lose the entries before it.
func storeCursor(output syncer, path string, cursor changefeed.Cursor) error {
	// fsync(2) returns EINVAL for a pipe, a socket or a terminal.
	if err := output.Sync(); err != nil && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return secretfile.Write(path, []byte(cursor.String()+"\n"))
}

func (c *changesCommand) loadQuery() (changefeed.Query, error) {
	query := c.query
	if c.cursorPath == "" {
		return query, nil
	}
	text, err := os.ReadFile(c.cursorPath)
	if errors.Is(err, os.ErrNotExist) {
		return query, nil
	} else if err != nil {
		return query, err
	}
	if query.Cursor, err = changefeed.ParseCursor(strings.TrimSpace(string(text))); err != nil {
		return query, fmt.Errorf("%s: %w", c.cursorPath, err)
	}
	return query, nil
}

func (c *changesCommand) printPage(page *changefeed.Page) error {
	output := bufio.NewWriter(os.Stdout)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for _, entry := range page.Changes {
		if c.isJSON {
			_ = encoder.Encode(entry) // Flush returns the same error.
			continue
		}
		author := "without a credential"
		if entry.Credential != nil {
			author = fmt.Sprintf("by %s %s", entry.Credential.Kind, entry.Credential.Name)
		}
		fmt.Fprintf(output, "; serial %d at %s %s\n%s", entry.Serial, entry.Time.Format(changeTimeFormat), author, entry.AppendText(nil))
	}
	return output.Flush()
}

// printSerials prints the sum of the changes of each serial.
func (c *changesCommand) printSerials(ctx context.Context, session *admin.Session, served *catalog.Zone) error {
	log := session.Zones.GetLog()
	err := log.WaitUntilSealed(ctx, served.ID, sealTimeout)
	if errors.Is(err, changelog.ErrNotSealed) {
		printMessage("warning: %v", err)
	} else if err != nil {
		return err
	}
	var history *changelog.History
	if from, to := c.query.From, c.query.To; from == nil {
		history, err = log.OpenHistory(ctx, served, nil, to)
	} else if to != nil && *to == *from {
		return nil
	} else if _, err = session.Zones.FindUniquePosition(ctx, served, *from, to); err == nil {
		history, err = session.Zones.OpenChanges(ctx, served, *from, to)
	}
	if errors.Is(err, changelog.ErrNoHistory) {
		return fmt.Errorf("%w: run the command without --from and --to to see those that it has", err)
	} else if err != nil || history == nil {
		return err
	}
	output := bufio.NewWriter(os.Stdout)
	err = history.Visit(ctx, func(delta *changelog.Delta) error {
		fmt.Fprintf(output, "; serial %d to %d at %s\n", delta.Removed[0].GetSerial(), delta.Added[0].GetSerial(), delta.Time.UTC().Format(changeTimeFormat))
		// The comment says all about an SOA record of which only the serial has changed.
		if zone.SumHashes(delta.Removed[:1]) == zone.SumHashes(delta.Added[:1]) {
			delta.Removed, delta.Added = delta.Removed[1:], delta.Added[1:]
		}
		writeDifference(output, delta.Removed, delta.Added)
		return nil
	})
	return cmp.Or(err, output.Flush())
}
