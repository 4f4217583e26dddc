// Package web is a node's HTTP port: metrics, health checks, profiles and the status page.
package web

import (
	"cmp"
	"crypto/tls"
	"embed"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/audit"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/platform/system"
)

//go:embed page/*.html page/*.css page/*.js page/*.svg
var page embed.FS

const (
	maxConnections = 256
	contentPolicy  = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

var errLoading = errors.New("the node is loading its folder")

// Process is what the HTTP port shows: a node or a gateway.
type Process interface {
	Healthy() error
	Ready() error
	Collector() prometheus.Collector
}

// Node is a Process that also has a status page.
type Node interface {
	Process
	Admin(req admin.Request) (any, error)
}

// Config is the HTTP port's settings.
type Config struct {
	// Users returns who may log in now.
	Users func() auth.Users
	// Hosts are the names by which a node without passwords may be asked for, besides localhost.
	Hosts []string
	// NoStatusPage is for a Process that is no Node.
	NoStatusPage bool
	Version      string
	Log          *slog.Logger
	Audit        *audit.Log
}

// Server serves the HTTP port. It starts before its node, so that a long load
// does not fail the health check.
type Server struct {
	config  Config
	http    *http.Server
	metrics *prometheus.Registry
	node    atomic.Pointer[Process]
	guard   auth.Guard
	seats   seats
	began   time.Time

	overview, namedOverview overviewCache // without the names of keys, and with them
}

// New returns a server that has no node yet.
func New(config Config) *Server {
	s := &Server{config: config, metrics: prometheus.NewRegistry(), began: time.Now()}
	build := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "baton_build_info", Help: "Always 1, with the version as a label.", ConstLabels: prometheus.Labels{"version": config.Version},
	})
	build.Set(1)
	s.metrics.MustRegister(build, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if config.Audit != nil {
		s.metrics.MustRegister(auditCollector(config.Audit))
	}
	s.seats.most = min(maxConnections, system.MaxStrangers())
	s.http = &http.Server{
		Handler:           s.routes(),
		ConnContext:       s.seats.take,
		ConnState:         s.seats.note,
		ReadHeaderTimeout: 5 * time.Second,
		WriteTimeout:      30 * time.Second, // a profile extends its own
		ReadTimeout:       30 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	return s
}

// Attach gives the server its node.
func (s *Server) Attach(node Process) error {
	s.node.Store(&node)
	return s.metrics.Register(node.Collector())
}

// Serve answers on l, with TLS unless config is nil, until Close.
func (s *Server) Serve(l net.Listener, config *tls.Config) error {
	if config != nil {
		l = tls.NewListener(l, config)
		s.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "baton_certificate_expiry_timestamp_seconds", Help: "When the node's certificate expires.",
		}, func() float64 {
			cert, _ := config.GetCertificate(nil) // auth.NodeTLS's always has one
			return float64(cert.Leaf.NotAfter.Unix())
		}))
	}
	return s.http.Serve(l)
}

// KeepNoConnections closes each connection once it has no request under way.
func (s *Server) KeepNoConnections() { s.http.SetKeepAlivesEnabled(false) }

// Close drops the listener and all connections.
func (s *Server) Close() error { return s.http.Close() }

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) { s.check(w, r, Process.Healthy, nil) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) { s.check(w, r, Process.Ready, errLoading) })

	files, _ := fs.Sub(page, "page") // fails only for a malformed name
	for pattern, handler := range map[string]http.Handler{
		"GET /":             http.FileServerFS(files),
		"GET /metrics":      promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}),
		"GET /api/overview": http.HandlerFunc(s.serveOverview),
		"GET /api/past":     http.HandlerFunc(s.servePast),
		"GET /api/log/{id}": http.HandlerFunc(s.serveLog),
	} {
		if !s.config.NoStatusPage || pattern == "GET /metrics" {
			mux.Handle(pattern, s.require(auth.All, handler))
		}
	}
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /debug/pprof/": pprof.Index, "GET /debug/pprof/profile": pprof.Profile, "GET /debug/pprof/trace": pprof.Trace,
	} {
		mux.Handle(pattern, s.require(auth.Admin, handler))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

// check answers anyone, but gives its reason only to a user.
func (s *Server) check(w http.ResponseWriter, r *http.Request, probe func(Process) error, whileLoading error) {
	err := whileLoading
	if node := s.node.Load(); node != nil {
		err = probe(*node)
	}
	if err == nil {
		_, _ = io.WriteString(w, "ok\n")
	} else if grant, _ := s.grant(r); grant.Rights != 0 && !s.rebound(r) {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		http.Error(w, "unavailable", http.StatusServiceUnavailable)
	}
}

// require passes on the requests of users who have any of these rights, and no limits.
func (s *Server) require(anyOf auth.Rights, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch grant, slowed := s.grant(r); {
		case s.rebound(r):
			http.Error(w, "a node without a password answers only to localhost and its own address", http.StatusMisdirectedRequest)
		case slowed:
			http.Error(w, "too many wrong passwords from this address; try again in a second", http.StatusTooManyRequests)
		case grant.Rights == 0:
			w.Header().Set("WWW-Authenticate", `Basic realm="Baton", charset="UTF-8"`)
			http.Error(w, "a user and password are needed", http.StatusUnauthorized)
		case grant.Rights&anyOf == 0:
			s.note(r, audit.Refusal, "command")
			http.Error(w, "this needs the admin right", http.StatusForbidden)
		case grant.Limits != nil:
			s.note(r, audit.Refusal, "command")
			http.Error(w, "this shows everyone's figures, so it needs a user without limits", http.StatusForbidden)
		default:
			if s.config.Audit.IsOld(loginOf(r)) {
				s.note(r, audit.OldPassword, "")
			}
			if anyOf == auth.Admin {
				s.note(r, audit.Routine, "")
			}
			s.seats.serveUser(next, w, r)
		}
	})
}

func (s *Server) grant(r *http.Request) (grant auth.Grant, slowed bool) {
	user, password := loginOf(r)
	grant, slowed = s.guard.Check(s.config.Users(), r.RemoteAddr, user, password, time.Since(s.began))
	switch _, _, tried := r.BasicAuth(); {
	case !tried: // as a browser does not, at first
	case slowed:
		s.note(r, audit.FailedLogin, audit.TooManyGuesses)
	case grant.Rights == 0:
		s.note(r, audit.FailedLogin, "")
	}
	return grant, slowed
}

func loginOf(r *http.Request) (user, password string) {
	user, password, _ = r.BasicAuth()
	return cmp.Or(user, auth.DefaultUser), password
}

// rebound reports a request for an open node under a stranger's name. Any web
// page can point its own name at 127.0.0.1 and have a browser read from there.
func (s *Server) rebound(r *http.Request) bool {
	if !s.config.Users().Open() {
		return false
	}
	host := (&url.URL{Host: r.Host}).Hostname()
	is := func(name string) bool { return strings.EqualFold(name, host) }
	return net.ParseIP(host) == nil && !is("localhost") && !slices.ContainsFunc(s.config.Hosts, is)
}

// ask runs a request on the node and returns its result as a T.
func ask[T any](s *Server, req admin.Request) (result T, err error) {
	node := s.node.Load()
	if node == nil {
		return result, errLoading
	}
	answer, err := (*node).(Node).Admin(req)
	if err != nil {
		return result, err
	}
	return answer.(T), nil
}
