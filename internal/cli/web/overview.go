package web

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/baton/internal/control/admin"
)

// overview is a status as the page wants it. Partitions name nodes by their
// place in Nodes, which keeps 16,384 of them small enough to poll.
type overview struct {
	*admin.Status
	Partitions []partitionRow `json:"partitions"`
	Time       int64          `json:"time"` // when it was taken, in Unix milliseconds
	Version    string         `json:"version"`
}

type partitionRow struct {
	Epoch    uint32 `json:"e"`
	Seq      uint64 `json:"s"`
	Active   int    `json:"a"` // -1 for none
	Replicas []int  `json:"r,omitempty"`
	Pending  []int  `json:"p,omitempty"`
	Problem  string `json:"x,omitempty"` // set if it is not serving
}

func newOverview(status *admin.Status, version string, now time.Time) *overview {
	status.Nodes = slices.SortedFunc(slices.Values(status.Nodes), func(a, b admin.Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // n9 before n10
	})
	numbers := make(map[string]int, len(status.Nodes)) // from 1, so that an unknown name gives 0
	for i, n := range status.Nodes {
		numbers[n.Name] = i + 1
	}
	places := func(names []string) (places []int) {
		for _, name := range names {
			places = append(places, numbers[name]-1)
		}
		return places
	}
	o := &overview{Status: status, Partitions: make([]partitionRow, len(status.Partitions)), Time: now.UnixMilli(), Version: version}
	for i, p := range status.Partitions {
		o.Partitions[i] = partitionRow{Epoch: p.Epoch, Seq: p.Seq, Active: numbers[p.Active] - 1, Replicas: places(p.Replicas), Pending: places(p.Pending)}
		if !p.Serving {
			o.Partitions[i].Problem = cmp.Or(p.Problem, "not serving")
		}
	}
	return o
}

// overviewCache lets any number of open pages cost the cluster what one does.
type overviewCache struct {
	mu             sync.Mutex
	until          time.Time
	plain, gzipped []byte
	err            error
}

func (s *Server) currentOverview() (plain, gzipped []byte, err error) {
	c := &s.overview
	c.mu.Lock()
	defer c.mu.Unlock()
	if began := time.Now(); began.After(c.until) {
		c.plain, c.gzipped, c.err = s.encodeOverview(began)
		c.until = time.Now().Add(200 * time.Millisecond)
	}
	return c.plain, c.gzipped, c.err
}

func (s *Server) encodeOverview(now time.Time) (plain, gzipped []byte, err error) {
	status, err := ask[*admin.Status](s, admin.Request{Op: admin.OpStatus})
	if err != nil {
		return nil, nil, err
	}
	if plain, err = json.Marshal(newOverview(status, s.config.Version, now)); err != nil {
		return nil, nil, err
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // fails only for a bad level
	_, err = packer.Write(plain)
	err = errors.Join(err, packer.Close())
	return plain, packed.Bytes(), err
}

func (s *Server) serveOverview(w http.ResponseWriter, r *http.Request) {
	body, gzipped, err := s.currentOverview()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = gzipped
	}
	_, _ = w.Write(body)
}

func (s *Server) serveLog(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 14)
	if err != nil {
		http.Error(w, "a partition is a number below 16384", http.StatusBadRequest)
		return
	}
	log, err := ask[[]admin.Branch](s, admin.Request{Op: admin.OpLog, Partition: int(id)})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(log)
}
