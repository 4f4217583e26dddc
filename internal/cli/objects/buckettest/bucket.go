// Package buckettest is an S3 bucket in memory, whose requests a test can delay, drop, cut and repeat.
package buckettest

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// A Bucket answers to any name.
type Bucket struct {
	mu      sync.Mutex
	objects map[string][]byte
	handle  func(*Request)
}

// Start points this process and its children at a new bucket, and at nothing else.
func Start(t *testing.T) *Bucket {
	b := &Bucket{objects: map[string][]byte{}, handle: (*Request).Serve}
	server := httptest.NewServer(b)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "baton", "AWS_SECRET_ACCESS_KEY": "open sesame", "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1",
		"AWS_PROFILE": "", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "", "AWS_CONTAINER_CREDENTIALS_FULL_URI": "",
	} {
		t.Setenv(name, value)
	}
	return b
}

// Handle gives every later request to a function. If that sends no answer, the connection is closed.
func (b *Bucket) Handle(handle func(*Request)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.handle = handle
}

// Objects returns what it holds now.
func (b *Bucket) Objects() map[string][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.objects)
}

// PutBack replaces all that it holds.
func (b *Bucket) PutBack(objects map[string][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects = maps.Clone(objects)
}

// A Request has arrived whole. A listing has no Name.
type Request struct {
	*http.Request
	Name string

	bucket   *Bucket
	content  []byte
	w        http.ResponseWriter
	answered bool
}

// A Reply has yet to be sent.
type Reply struct {
	Status int
	Body   []byte
}

// Refusal is the reply with one of S3's error codes.
func Refusal(status int, code string) Reply {
	return Reply{status, fmt.Appendf(nil, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)}
}

func (b *Bucket) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r := &Request{Request: request, bucket: b, w: w}
	_, r.Name, _ = strings.Cut(r.URL.Path[1:], "/")
	content, err := io.ReadAll(r.Body)
	if r.content = content; strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		r.content = joinChunks(content)
	}
	b.mu.Lock()
	handle := b.handle
	b.mu.Unlock()
	if err == nil {
		handle(r)
	}
	if !r.answered {
		panic(http.ErrAbortHandler)
	}
}

// joinChunks leaves out the signatures of a streamed upload.
func joinChunks(body []byte) (content []byte) {
	for {
		line, rest, _ := bytes.Cut(body, []byte("\r\n"))
		var size int
		if _, _ = fmt.Sscanf(string(line), "%x", &size); size == 0 || len(rest) < size+2 {
			return content
		}
		content, body = append(content, rest[:size]...), rest[size+2:]
	}
}

// Serve does what a sound store would.
func (r *Request) Serve() { r.Answer(r.Apply()) }

// Answer sends a reply.
func (r *Request) Answer(reply Reply) {
	r.Begin(reply, len(reply.Body))
	r.answered = true
}

// Begin sends a reply's headers, and so many bytes of its body.
func (r *Request) Begin(reply Reply, size int) {
	r.w.Header().Set("Content-Length", strconv.Itoa(len(reply.Body)))
	r.w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	r.w.WriteHeader(reply.Status)
	_, _ = r.w.Write(reply.Body[:size])
	_ = http.NewResponseController(r.w).Flush()
}

// Apply has the request take effect. It may be called at any time, and more than once.
func (r *Request) Apply() Reply {
	b := r.bucket
	b.mu.Lock()
	defer b.mu.Unlock()
	content, found := b.objects[r.Name]
	switch {
	case r.Method == http.MethodPut:
		b.objects[r.Name] = r.content
		return Reply{Status: http.StatusOK}
	case r.Method == http.MethodDelete:
		delete(b.objects, r.Name)
		return Reply{Status: http.StatusNoContent}
	case r.Name == "":
		return b.list(r.URL.Query())
	case !found:
		return Refusal(http.StatusNotFound, "NoSuchKey")
	}
	var offset int
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &offset); err == nil {
		return Reply{http.StatusPartialContent, content[offset:]}
	}
	return Reply{http.StatusOK, content}
}

func (b *Bucket) list(query url.Values) Reply {
	type entry struct{ Key string }
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []entry
		IsTruncated           bool
		NextContinuationToken string
	}
	prefix, after := query.Get("prefix"), cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
	var names []string
	for name := range b.objects {
		if strings.HasPrefix(name, prefix) && name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	if most, _ := strconv.Atoi(cmp.Or(query.Get("max-keys"), "1000")); len(names) > most {
		names, page.IsTruncated, page.NextContinuationToken = names[:most], true, names[most-1]
	}
	for _, name := range names {
		page.Contents = append(page.Contents, entry{name})
	}
	body, _ := xml.Marshal(page) // which has only strings
	return Reply{http.StatusOK, body}
}
