package follow

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/net/http/httpguts"
)

// maxRetryAfter bounds the wait that an endpoint can ask for, in seconds.
const maxRetryAfter = 60

type httpSink struct {
	url, authorization string
	run                string // tells this run's batches from those of others
	client             *http.Client
}

// NewHTTP returns a Sink that posts each batch to a URL, with this Authorization header if it is not empty.
func NewHTTP(address, authorization string) (Sink, error) {
	// The URL may hold a secret, so no error repeats it.
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the endpoint must be a URL that starts with http:// or https://")
	}
	if !httpguts.ValidHeaderFieldValue(authorization) {
		return nil, errors.New("the endpoint's authorization has a control character")
	}
	return &httpSink{address, authorization, rand.Text(), &http.Client{
		Transport: newTransport(), Timeout: sendTimeout,
		// A redirect may turn the POST into a GET, whose 200 would pass for acceptance.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// newTransport returns one with no connections. It pings, so that a dead one is closed even once it has been left behind.
func newTransport() *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: sendTimeout}
	return t
}

func (h *httpSink) Send(ctx context.Context, b Batch) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.url, bytes.NewReader(b.text()))
	if err != nil {
		return backoff.Permanent(err)
	}
	request.GetBody = nil // else the transport repeats a request whose connection breaks, and the sender does not learn of that
	request.Header.Set("Content-Type", "application/x-ndjson")
	// A retry leaves out the lines of partitions that have been lost since, and another body needs another key.
	request.Header.Set("Idempotency-Key", fmt.Sprintf(`"%s-%d-%d"`, h.run, b.Number, len(b.Lines)))
	if h.authorization != "" {
		request.Header.Set("Authorization", h.authorization)
	}
	response, err := h.client.Do(request)
	if err != nil {
		// HTTP/2 gives up only the request, and would send every later one down a connection that is dead.
		h.client.CloseIdleConnections()
		h.client.Transport = newTransport()
		return errors.Unwrap(err) // without the URL
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	status := response.StatusCode
	if status/100 == 2 {
		return nil
	}
	err = fmt.Errorf("the endpoint answered %d %s: %.200q", status, http.StatusText(status), body)
	switch {
	case status == http.StatusRequestEntityTooLarge:
		return backoff.Permanent(fmt.Errorf("%w; lower --batch-bytes, or raise its limit", err))
	case status < 500 && status != http.StatusRequestTimeout && status != http.StatusConflict && status != http.StatusTooManyRequests:
		return backoff.Permanent(err)
	}
	if seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")); seconds > 0 {
		return fmt.Errorf("%w; %w", err, backoff.RetryAfter(min(seconds, maxRetryAfter)))
	}
	return err
}

func (h *httpSink) Close() { h.client.CloseIdleConnections() }
