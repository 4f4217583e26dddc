package handover

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/baton/client"
)

const (
	// A step is given up after firstPatience, since its node may be frozen. It may also be far, so each such doubles that.
	firstPatience, mostPatience = 500 * time.Millisecond, 4 * time.Second
	// mostGuides is how many nodes are dialled at once. They are drawn afresh each time, since any part may be down.
	mostGuides = 16
	shunTime   = 2 * time.Second
)

// Nodes says how to reach the cluster.
type Nodes struct {
	Addrs []string
	TLS   *tls.Config
	// Cluster is the one that the writes were sent to. Only it knows them, or a standby that has taken its place.
	Cluster client.Identity
}

// inquiry asks the nodes what has become of a crashed gateway's writes.
type inquiry struct {
	Nodes
	patience time.Duration
	// strangers has when an address last led to a node that cannot answer. For shunTime it guides no more, or a near one
	// always would.
	strangers sync.Map
}

func (q *inquiry) shuns(addr string) bool {
	at, is := q.strangers.Load(addr)
	return is && time.Since(at.(time.Time)) < shunTime
}

// accepts reports whether a node's answers count.
func (q *inquiry) accepts(addr string, id client.Identity) bool {
	pin := client.NewPin()
	if pin.Choose(q.Cluster); !id.Idle && pin.Admit(addr, id, time.Now()) == nil {
		return true
	}
	q.strangers.Store(addr, time.Now())
	return false
}

func newInquiry(nodes Nodes) *inquiry { return &inquiry{Nodes: nodes, patience: firstPatience} }

// run returns once all are settled, or ctx has ended. It may then be called again.
func (q *inquiry) run(ctx context.Context, all []*series) {
	open := slices.DeleteFunc(slices.Clone(all), (*series).settled)
	for pause := time.Duration(0); len(open) > 0 && ctx.Err() == nil; pause += time.Millisecond {
		time.Sleep(pause)
		var guide string
		if slices.ContainsFunc(open, func(s *series) bool { return s.addr == "" }) {
			q.step(ctx, func(ctx context.Context) { guide = q.quickest(ctx) })
		}
		byRoute := map[route][]*series{}
		for _, s := range open {
			if s.addr = cmp.Or(s.addr, guide); s.addr != "" {
				byRoute[s.route] = append(byRoute[s.route], s)
			}
			s.addr = ""
		}
		q.step(ctx, func(step context.Context) {
			var asking sync.WaitGroup
			for r, some := range byRoute {
				asking.Go(func() {
					if q.ask(step, r, slices.Clone(some)); ctx.Err() != nil { // which says nothing against that node
						for _, s := range some {
							s.addr = cmp.Or(s.addr, r.addr)
						}
					}
				})
			}
			asking.Wait()
		})
		open = slices.DeleteFunc(open, (*series).settled)
	}
}

func (q *inquiry) step(ctx context.Context, do func(context.Context)) {
	step, cancel := context.WithTimeout(ctx, q.patience)
	defer cancel()
	if do(step); step.Err() != nil && ctx.Err() == nil {
		q.patience = min(2*q.patience, mostPatience)
	}
}

// quickest returns the first node to answer, even with a refusal, or "" if none does.
func (q *inquiry) quickest(ctx context.Context) (guide string) {
	addrs := slices.DeleteFunc(slices.Clone(q.Addrs), q.shuns)
	drawn := rand.Perm(len(addrs))[:min(len(addrs), mostGuides)]
	answered := make(chan string, len(drawn))
	for _, i := range drawn {
		go func() {
			conn, err := client.Dial(ctx, addrs[i], client.Login{TLS: q.TLS})
			if err == nil {
				defer conn.Close()
				_, err = conn.Call(ctx, "PING")
			}
			if err == nil || client.Message(err) != "" {
				answered <- addrs[i]
			} else {
				answered <- ""
			}
		}()
	}
	for range drawn {
		if guide = <-answered; guide != "" {
			break
		}
	}
	return guide
}

// ask gives up at any error, since whatever is left unanswered is asked again.
func (q *inquiry) ask(ctx context.Context, r route, some []*series) {
	login := client.Login{TLS: q.TLS}
	if r.password != "" {
		login.User, login.Password = r.user, r.password
	}
	conn, err := client.Dial(ctx, r.addr, login)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	replies := client.NewReader(conn, r.addr)
	for first := true; len(some) > 0; first = false {
		var sent []question // by tag
		var requests []byte
		if first { // the questions need not wait for its answer, since they change nothing under an unknown id
			requests = client.AppendCommand(nil, "CLUSTER", "IDENTITY")
		}
		for _, s := range some {
			for _, q := range s.questions() {
				words := []string{q.verb, strconv.Itoa(len(sent))}
				for _, n := range q.args {
					words = append(words, strconv.FormatUint(n, 10))
				}
				sent, requests = append(sent, q), client.AppendCommand(requests, words...)
			}
		}
		go conn.Write(requests) //nolint:errcheck // a read meets the same error
		if first {
			if id := client.IdentityOf(replies.Value()); replies.Err() != nil || !q.accepts(r.addr, id) {
				return
			}
		}
		answers := make([]answer, len(sent))
		for range sent {
			if tagged, _ := replies.Value().([]any); replies.Err() != nil {
				return
			} else if len(tagged) == 3 {
				answers[tagged[0].(int64)] = answer{tagged[1].(string), tagged[2].(string)}
			}
		}
		for tag, q := range sent {
			q.take(answers[tag])
		}
		some = slices.DeleteFunc(some, func(s *series) bool { return s.refused || s.settled() })
	}
}
