package drivers

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
)

// process is a client in another language. Its arguments are the script, whether to use the
// recommended settings, and the nodes. It reads a request and writes an answer a line, in JSON
// and in any order, and exits when its input ends.
type process struct {
	cmd   *exec.Cmd
	ended chan struct{}

	mu      sync.Mutex
	input   *json.Encoder
	answers []chan string // by request id
}

type request struct {
	ID int `json:"id"`
	Write
}

func newProcess(addrs []string, recommended bool, program, path string) (Client, error) {
	cmd := exec.Command(program, append([]string{path, script, strconv.FormatBool(recommended)}, addrs...)...)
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
		var answer struct {
			ID    int
			Error string
		}
		if lines.Decode(&answer) != nil {
			return
		}
		p.mu.Lock()
		p.answers[answer.ID] <- answer.Error
		p.mu.Unlock()
	}
}

func (p *process) Write(ctx context.Context, w Write) error {
	answer := make(chan string, 1)
	p.mu.Lock()
	p.answers = append(p.answers, answer)
	err := p.input.Encode(request{len(p.answers) - 1, w})
	p.mu.Unlock()
	if err != nil {
		return err
	}
	select {
	case problem := <-answer:
		if problem != "" {
			return errors.New(problem)
		}
		return nil
	case <-p.ended:
		return errors.New("the client's process has exited")
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *process) Close() {
	_ = p.cmd.Process.Kill()
	<-p.ended
	_ = p.cmd.Wait()
}
