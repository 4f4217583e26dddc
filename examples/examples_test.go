package examples

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/changestest"
)

const nodes, partitions = 3, 4

// A line is a key in a dump.
type line struct {
	Key, Type string
	Value     any
	Deadline  int64
}

// A shop writes an on-sale to a fake cluster, and knows what the cluster should hold.
type shop struct {
	*changestest.Cluster
	t      *testing.T
	random *rand.Rand
	states [partitions][]map[string]line // after each sequence
}

func newShop(t *testing.T) *shop {
	s := &shop{t: t, random: rand.New(rand.NewPCG(1, 2))}
	s.Cluster = changestest.New(t, changestest.Options{Nodes: nodes, Partitions: partitions, Password: "secret"})
	for p := range s.states {
		s.states[p] = []map[string]line{{}}
	}
	return s
}

func (s *shop) write() {
	p, text := s.random.IntN(partitions), fmt.Sprintf("s%d:%d", s.random.IntN(3), s.random.Int())
	keys := maps.Clone(s.states[p][len(s.states[p])-1])
	kind := []string{"seat", "cart", "queue"}[s.random.IntN(3)]
	key := fmt.Sprintf("%s:{%d}:%d", kind, p, s.random.IntN(10))
	now, exists := keys[key]
	c := changes.Change{Key: []byte(key)}
	if now.Key = key; exists {
		c.Op = changes.OpPatch
	}
	switch dice := s.random.IntN(100); {
	case dice == 0:
		c = changes.Change{Op: changes.OpClear}
		clear(keys)
	case exists && dice < 20:
		c.Op = []changes.Op{changes.OpDelete, changes.OpExpire}[dice%2]
		delete(keys, key)
	case exists && dice < 30:
		c.Op, c.DeadlineMs, now.Deadline = changes.OpTouch, int64(dice), int64(dice)
	case kind == "seat":
		c, now = changestest.Put(key, text), line{key, "string", text, 0}
	case kind == "cart":
		added, removed := fmt.Sprint("item", dice%3), fmt.Sprint("item", (dice+1)%3)
		c.Type, c.Members = changes.TypeHash, []changes.Member{{Name: []byte(added), Value: []byte(text)}}
		items := map[string]any{}
		if exists {
			items, c.Members = maps.Clone(now.Value.(map[string]any)), append(c.Members, changes.Member{Name: []byte(removed)})
		}
		delete(items, removed)
		items[added] = text
		now.Type, now.Value = "hash", items
	default:
		list, _ := now.Value.([]any)
		c.Type, c.Elements, c.Index = changes.TypeList, [][]byte{[]byte(text)}, len(list)/2
		c.Remove = min(dice%2, len(list))
		now.Type, now.Value = "list", slices.Replace(slices.Clone(list), c.Index, c.Index+c.Remove, any(text))
	}
	if c.Op <= changes.OpTouch {
		keys[key] = now
	}
	s.states[p] = append(s.states[p], keys)
	s.Write(p, c)
}

// churn writes for a while, among failovers, trims and rewinds.
func (s *shop) churn() {
	for range 100 + s.random.IntN(200) {
		s.write()
		switch p := s.random.IntN(partitions); s.random.IntN(100) {
		case 0:
			s.Move(p, s.random.IntN(nodes))
		case 1:
			s.Trim(p)
		case 2:
			s.states[p] = s.states[p][:max(1, len(s.states[p])-15)]
			s.Rewind(p, uint64(len(s.states[p])-1))
		}
		time.Sleep(time.Millisecond)
	}
}

func (s *shop) command(argv []string, more ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	s.t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, argv[0], slices.Concat(argv[1:], more, []string{"--addr", s.Addrs()[0]})...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "BATON_PASSWORD=secret"), &bytes.Buffer{}
	return cmd
}

// killRepeatedly runs copies of an example under churn, and kills them, five times over.
func (s *shop) killRepeatedly(argv []string, copies int) {
	for range 5 {
		var running []*exec.Cmd
		for range copies {
			cmd := s.command(argv)
			if err := cmd.Start(); err != nil {
				s.t.Fatal(err)
			}
			running = append(running, cmd)
		}
		s.churn()
		for _, cmd := range running {
			_ = cmd.Process.Kill()
			if _ = cmd.Wait(); cmd.ProcessState.Exited() {
				s.t.Fatalf("it stopped by itself: %s", cmd.Stderr)
			}
		}
		s.churn()
	}
}

// compare runs an example to its end, and checks that it prints the keys with a prefix.
func (s *shop) compare(cmd *exec.Cmd, prefix string) {
	s.t.Helper()
	out, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("%v: %s", err, cmd.Stderr)
	}
	got, want := map[string]line{}, map[string]line{}
	for text := range bytes.Lines(out) {
		var l line
		if err := json.Unmarshal(text, &l); err != nil {
			s.t.Fatal(err)
		}
		got[l.Key] = l
	}
	for _, states := range s.states {
		maps.Copy(want, states[len(states)-1])
	}
	maps.DeleteFunc(want, func(key string, _ line) bool { return !strings.HasPrefix(key, prefix) })
	if len(want) == 0 || !reflect.DeepEqual(got, want) {
		s.t.Errorf("got  %v\nwant %v", got, want)
	}
}

func build(t *testing.T, example string) string {
	program := filepath.Join(t.TempDir(), example)
	if out, err := exec.Command("go", "build", "-o", program, "./"+example).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

func TestIndexer(t *testing.T) {
	t.Parallel()
	s, argv := newShop(t), []string{build(t, "indexer"), "--dir", filepath.Join(t.TempDir(), "index")}
	s.killRepeatedly(argv, 1)
	s.compare(s.command(argv, "--dump"), "")
	s.compare(s.command(argv, "--search", "cart"), "cart:")
}

func TestFraud(t *testing.T) {
	t.Parallel()
	s, argv := newShop(t), []string{build(t, "fraud"), "--db", filepath.Join(t.TempDir(), "fraud?.db")}
	s.killRepeatedly(argv, 2)
	s.compare(s.command(argv, "--dump"), "seat:")

	// A new database starts over, though the name has positions.
	fresh := s.command(argv[:1], "--db", filepath.Join(t.TempDir(), "new.db"), "--dump", "--limit", "1")
	s.compare(fresh, "seat:")
	if flagged := fmt.Sprint(fresh.Stderr); !strings.Contains(flagged, "seats=2") || strings.Contains(flagged, "seats=1\n") {
		t.Errorf("with a limit of 1, it flagged:\n%s", flagged)
	}
}
