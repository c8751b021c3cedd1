package changefeed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
)

const (
	defaultPageLength = 1000
	// MaxWait is the longest wait of a request for a change. It is below the timeout of a request that a cell of kv.Format4 forwards.
	MaxWait = 15 * time.Second
	// requestTimeout ends a request to a process that has stopped.
	requestTimeout = MaxWait + 30*time.Second
)

// ParseQuery returns the query that the parameters of a request stand for, and how long the request waits for a change.
func ParseQuery(parameters url.Values) (query Query, wait time.Duration, err error) {
	query.Limit = defaultPageLength
	for name, values := range parameters {
		var number uint32
		switch text := values[0]; {
		case len(values) > 1:
			err = fmt.Errorf("it is repeated: %w", catalog.ErrInvalid)
		case name == "cursor":
			query.Cursor, err = ParseCursor(text)
		case name == "from":
			err = query.SetStart(text)
		case name == "to":
			number, err = parseNumber(text, 0, math.MaxUint32)
			query.To = &number
		case name == "name":
			query.Name, err = catalog.ParseName(text)
		case name == "limit":
			number, err = parseNumber(text, 1, MaxPageLength)
			query.Limit = int(number)
		case name == "wait":
			number, err = parseNumber(text, 0, uint64(MaxWait/time.Second))
			wait, query.IsFollowing = time.Duration(number)*time.Second, number > 0
		default:
			err = fmt.Errorf("expected cursor, from, to, name, limit or wait: %w", catalog.ErrInvalid)
		}
		if err != nil {
			return Query{}, 0, fmt.Errorf("parameter %.64q: %w", name, err)
		}
	}
	return query, wait, nil
}

// SetStart takes a serial or "now".
func (q *Query) SetStart(text string) error {
	if q.StartsNow = text == "now"; q.StartsNow {
		return nil
	}
	serial, err := parseNumber(text, 0, math.MaxUint32)
	q.From = &serial
	return err
}

func parseNumber(text string, minimum, maximum uint64) (uint32, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil || number < minimum || number > maximum {
		return 0, fmt.Errorf("%.64q is not a number from %d to %d: %w", text, minimum, maximum, catalog.ErrInvalid)
	}
	return uint32(number), nil
}

// formatParameters is the inverse of ParseQuery. A subscriber waits for MaxWait.
func (q *Query) formatParameters() url.Values {
	parameters := url.Values{"limit": {fmt.Sprint(q.Limit)}}
	switch {
	case q.Cursor != nil:
		parameters.Set("cursor", q.Cursor.String())
	case q.From != nil:
		parameters.Set("from", fmt.Sprint(*q.From))
	case q.StartsNow:
		parameters.Set("from", "now")
	}
	if q.To != nil {
		parameters.Set("to", fmt.Sprint(*q.To))
	}
	if q.Name != "" {
		parameters.Set("name", q.Name.String())
	}
	// The first page returns at once, so that the subscriber has a cursor before any request can fail.
	if q.IsFollowing && q.Cursor != nil {
		parameters.Set("wait", fmt.Sprint(MaxWait.Seconds()))
	}
	return parameters
}

// Client reads the feed of one zone through the HTTP API.
type Client struct {
	HTTP *http.Client
	// URL is that of the zone's changes, without a query string.
	URL   string
	Token string
}

// StatusError is an error response.
type StatusError struct {
	StatusCode int
	Message    string `json:"error"`
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %s", e.StatusCode, e.Message) }

// IsTemporary reports whether a read that has failed with err can succeed later.
func IsTemporary(err error) bool {
	if failure, isResponse := errors.AsType[*StatusError](err); isResponse {
		return failure.StatusCode >= http.StatusInternalServerError || failure.StatusCode == http.StatusTooManyRequests
	}
	return !errors.Is(err, ErrGap) && !errors.Is(err, catalog.ErrInvalid) && !errors.Is(err, changelog.ErrMalformedDelta)
}

// ReadPage is Reader.ReadPage.
func (c *Client) ReadPage(ctx context.Context, query Query) (*Page, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+"?"+query.formatParameters().Encode(), nil)
	if err != nil {
		return nil, err
	}
	// Unlike X-API-Key, this header does not follow a redirection to another host.
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		failure := &StatusError{Message: http.StatusText(response.StatusCode)}
		_ = json.NewDecoder(response.Body).Decode(failure) // The response of a proxy keeps the default message.
		failure.StatusCode = response.StatusCode
		return nil, failure
	}
	var page Page
	if err := json.NewDecoder(response.Body).Decode(&page); err != nil {
		return nil, fmt.Errorf("read the response of %s: %w", c.URL, err)
	}
	return &page, nil
}
