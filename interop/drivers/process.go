package drivers

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
)

// process is a client in another language. Its arguments are the Options in JSON, and the script. It reads
// a request and writes an answer a line, in JSON and in any order, and exits when its input ends.
type process struct {
	cmd   *exec.Cmd
	ended chan struct{}

	mu      sync.Mutex
	input   *json.Encoder
	lastID  int
	waiting sync.Map // of chan answer, by request id
}

type answer struct {
	ID    int
	Reply any
	Error string
}

// Launch runs such a program.
func Launch(o Options, program, path string) (Client, error) {
	options, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(program, path, string(options), script)
	cmd.Stderr = os.Stderr
	input, inErr := cmd.StdinPipe()
	output, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	p := &process{cmd: cmd, input: json.NewEncoder(input), ended: make(chan struct{})}
	go p.read(output)
	return p, nil
}

func (p *process) read(output io.Reader) {
	defer close(p.ended)
	for lines := json.NewDecoder(output); ; {
		var a answer
		if lines.Decode(&a) != nil {
			return
		}
		if caller, ok := p.waiting.LoadAndDelete(a.ID); ok {
			caller.(chan answer) <- a
		}
	}
}

func (p *process) Do(ctx context.Context, r Request) ([]string, error) {
	r.Keys, r.Args = append([]string{}, r.Keys...), append([]string{}, r.Args...) // not null
	answered := make(chan answer, 1)
	p.mu.Lock()
	p.lastID++
	p.waiting.Store(p.lastID, answered)
	err := p.input.Encode(struct {
		ID int `json:"id"`
		Request
	}{p.lastID, r})
	p.mu.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case a := <-answered:
		if a.Error != "" {
			return nil, errors.New(a.Error)
		}
		return flatten(a.Reply), nil
	case <-p.ended:
		return nil, errors.New("the client's process has exited")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *process) Close() {
	_ = p.cmd.Process.Kill()
	<-p.ended
	_ = p.cmd.Wait()
}

// workers are processes that each make one request at a time, as PHP's and Ruby's do behind a web server.
type workers struct {
	all  []Client
	idle chan Client
}

func newWorkers(o Options, program, path string) (Client, error) {
	w := &workers{idle: make(chan Client, callers)}
	for range callers {
		worker, err := Launch(o, program, path)
		if err != nil {
			w.Close()
			return nil, err
		}
		w.all = append(w.all, worker)
		w.idle <- worker
	}
	return w, nil
}

func (w *workers) Do(ctx context.Context, r Request) ([]string, error) {
	worker := <-w.idle
	defer func() { w.idle <- worker }()
	return worker.Do(ctx, r)
}

func (w *workers) Close() {
	for _, worker := range w.all {
		worker.Close()
	}
}
