package web

import (
	"compress/gzip"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/auth"
)

const markup = `<img src=x onerror="document.title='ran'">`

// failingOver is a cluster in which n0 has died by the second look.
type failingOver struct{ looks atomic.Int32 }

func (*failingOver) Healthy() error { return nil }
func (*failingOver) Ready() error   { return errors.New("waiting for n0") }
func (*failingOver) Collector() prometheus.Collector {
	return prometheus.NewGauge(prometheus.GaugeOpts{Name: "baton_scripted"})
}

func (f *failingOver) Admin(req admin.Request) (any, error) {
	if req.Op == admin.OpLog {
		return []admin.Branch{{ID: "00000001aaaaaaaa", Epoch: 1, Seq: uint64(req.Partition)}}, nil
	}
	if req.Op == admin.OpPast {
		return []admin.Moment{{Time: 1, ReadRate: 7}}, nil
	}
	status := &admin.Status{
		Healthy: true, Copies: 2, Controller: "n1", Consumers: []admin.Consumer{{Name: markup}},
		Nodes:      []admin.Node{{Name: "n0", Up: true}, {Name: "n1", Up: true, Zone: markup}},
		Partitions: []admin.Partition{{Epoch: 1, Active: "n0", Replicas: []string{"n1"}, Serving: true}, {ID: 1, Problem: markup}},
	}
	if req.KeyNames {
		status.Hot = []admin.Key{{Name: "hot-key"}}
	}
	if f.looks.Add(1) > 1 {
		status.Healthy, status.Nodes[0].Up = false, false
		status.Partitions[0] = admin.Partition{Epoch: 2, Active: "n1", Serving: true}
		status.RoleChanges = []admin.RoleChange{{Active: "n1", Cause: "failover"}}
	}
	return status, nil
}

func loading(users auth.Users) *Server {
	return New(Config{Users: func() auth.Users { return users }, Hosts: []string{"node.test"}, Log: slog.New(slog.DiscardHandler)})
}

func running(t *testing.T, users auth.Users) *Server {
	s := loading(users)
	if err := s.Attach(new(failingOver)); err != nil {
		t.Fatal(err)
	}
	return s
}

// get takes credentials from the URL.
func get(s *Server, url string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	if password, ok := r.URL.User.Password(); ok {
		r.SetBasicAuth(r.URL.User.Username(), password)
	}
	s.http.Handler.ServeHTTP(w, r)
	return w
}

func TestWhoSeesWhat(t *testing.T) {
	users, err := auth.ParseUsers("shop data s\nops admin o\ncarts data c prefix=cart:")
	if err != nil {
		t.Fatal(err)
	}
	secured, open, early := running(t, users), running(t, nil), loading(nil)
	for _, c := range []struct {
		server *Server
		url    string
		code   int
		body   string
	}{
		{secured, "http://any/healthz", 200, "ok"},
		{secured, "http://any/readyz", 503, "unavailable"},
		{secured, "http://shop:s@any/readyz", 503, "waiting for n0"},
		{secured, "http://any/", 401, "password"},
		{secured, "http://any/metrics", 401, "password"},
		{secured, "http://any/api/overview", 401, "password"},
		{secured, "http://shop:o@any/api/log/1", 401, "password"},
		{secured, "http://ops:o@any/api/overview", 200, `"hot_keys":[{"name":"hot-key"`},
		{secured, "http://shop:s@any/api/overview", 200, `"hot_keys":null`},
		{open, "http://localhost/api/overview", 200, `"hot_keys":null`},
		{secured, "http://any/api/past", 401, "password"},
		{secured, "http://shop:s@any/api/past", 200, `"read_rate":7`},
		{secured, "http://shop:s@any/api/log/7", 200, `"seq":7`},
		{secured, "http://shop:s@any/api/log/-1", 400, "number"},
		{secured, "http://shop:s@any/metrics", 200, "baton_scripted 0"},
		{secured, "http://carts:c@any/metrics", 403, "without limits"},
		{secured, "http://carts:c@any/api/overview", 403, "without limits"},
		{secured, "http://carts:c@any/api/past", 403, "without limits"},
		{secured, "http://shop:s@any/debug/pprof/goroutine", 403, "admin"},
		{secured, "http://shop:s@any/debug/pprof/profile", 403, "admin"},
		{secured, "http://ops:o@any/debug/pprof/goroutine?debug=1", 200, "goroutine profile"},
		{open, "http://127.0.0.1:9000/", 200, "<title>Baton"},
		{open, "http://[::1]:9000/main.js", 200, "poll"},
		{open, "http://localhost:9000/metrics", 200, "baton_build_info"},
		{open, "http://Node.test/metrics", 200, "baton_build_info"},
		{open, "http://other.test:9000/api/overview", 421, "localhost"},
		{open, "http://other.test:9000/debug/pprof/heap", 421, "localhost"},
		{open, "http://other.test:9000/readyz", 503, "unavailable"},
		{early, "http://localhost/healthz", 200, "ok"},
		{early, "http://localhost/readyz", 503, "loading"},
		{early, "http://localhost/api/overview", 503, "loading"},
	} {
		w := get(c.server, c.url)
		if w.Code != c.code || !strings.Contains(w.Body.String(), c.body) || w.Header().Get("Content-Security-Policy") == "" {
			t.Errorf("%s: got %d %.80q, want %d %q", c.url, w.Code, w.Body, c.code, c.body)
		}
	}
}

func TestOverviewNamesNodesByPlace(t *testing.T) {
	r, w := httptest.NewRequest(http.MethodGet, "http://localhost/api/overview", nil), httptest.NewRecorder()
	r.Header.Set("Accept-Encoding", "gzip")
	running(t, nil).http.Handler.ServeHTTP(w, r)
	unpacked, err := gzip.NewReader(w.Body)
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(unpacked)
	if want := `"partitions":[{"e":1,"s":0,"a":0,"r":[1]},{"e":0,"s":0,"a":-1,"x":`; err != nil || !strings.Contains(string(body), want) {
		t.Fatalf("got %s, %v", body, err)
	}
}
