package web

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// leastStay gives each connection of a burst time for its request.
const leastStay = 100 * time.Millisecond

// seats bounds the connections. A newcomer takes the seat of the one that has been quiet for longest, since making it
// wait would let idle connections fail a health check.
type seats struct {
	most int

	mu    sync.Mutex
	taken []*seat // in the order of their last requests
}

type seat struct {
	conn       net.Conn
	since      time.Time
	servesUser bool
}

type seatKey struct{}

// take is an http.Server's ConnContext, so nobody else is accepted until it returns.
func (s *seats) take(ctx context.Context, conn net.Conn) context.Context {
	for wait := s.makeRoom(); wait > 0; wait = s.makeRoom() {
		time.Sleep(wait)
	}
	own := &seat{conn: conn, since: time.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = append(s.taken, own)
	return context.WithValue(ctx, seatKey{}, own)
}

// makeRoom sees that a seat is free, or else returns how soon to try again.
func (s *seats) makeRoom() (wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.taken) < s.most {
		return 0
	}
	i := max(slices.IndexFunc(s.taken, func(other *seat) bool { return !other.servesUser }), 0)
	if wait = leastStay - time.Since(s.taken[i].since); wait > 0 {
		return wait
	}
	conn := s.taken[i].conn
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn() // whose Close waits for nothing
	}
	conn.Close()
	s.taken = slices.Delete(s.taken, i, i+1)
	return 0
}

// note is an http.Server's ConnState.
func (s *seats) note(conn net.Conn, state http.ConnState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.taken, func(other *seat) bool { return other.conn == conn }); i >= 0 {
		own := s.taken[i]
		if s.taken = slices.Delete(s.taken, i, i+1); state != http.StateClosed {
			s.taken = append(s.taken, own)
		}
	}
}

// serveUser serves a request that has logged in. Its seat is the last to go meanwhile, since a profile takes long.
func (s *seats) serveUser(next http.Handler, w http.ResponseWriter, r *http.Request) {
	if own, ok := r.Context().Value(seatKey{}).(*seat); ok {
		mark := func(serves bool) {
			s.mu.Lock()
			defer s.mu.Unlock()
			own.servesUser = serves
		}
		mark(true)
		defer mark(false)
	}
	next.ServeHTTP(w, r)
}
