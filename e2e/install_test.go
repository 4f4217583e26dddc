package e2e_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/testing/testcluster"
)

// shellIn runs commands as a user would type them, and returns what they print.
func shellIn(t *testing.T, dir, commands string, env ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", commands)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(local.CleanEnv(), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", commands, err, out, &stderr)
	}
	return string(out)
}

// runMainJob runs an on-sale through a node's death, with nothing but the binary in dir.
// It returns the address of the cluster, which lasts as long as the test.
func runMainJob(t *testing.T, dir string) (addr string) {
	port := testcluster.FreePort(t, 4)
	addr = fmt.Sprintf("127.0.0.1:%d", port)
	up := exec.Command("./baton", "up", "--port", fmt.Sprint(port))
	up.Dir, up.Env, up.Stderr = dir, local.CleanEnv(), t.Output()
	out := bufio.NewReader(succeeds(up.StdoutPipe())(t))
	noError(t, up.Start())
	t.Cleanup(func() {
		noError(t, up.Process.Signal(syscall.SIGTERM))
		noError(t, up.Wait())
	})
	if line, err := out.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("baton up said %q: %v", line, err)
	}
	assertPrivate(t, filepath.Join(dir, "baton-data"))
	var report bench.Report
	noError(t, json.Unmarshal([]byte(shellIn(t, dir, `
		./baton bench onsale --json --keys 10000 --rate 2000 --connections 8 --duration 4s 2>&1 >report |
			{ sed -n '/^running/q'; sleep 2; kill -KILL $VICTIM; cat >&2; }
		cat report`, "BATON_ADDR="+addr, fmt.Sprint("VICTIM=", serve.ReadPid(filepath.Join(dir, "baton-data", "n3"))))), &report))
	if report.Ops == 0 || report.StreamEnds == 0 || len(report.Violations) > 0 || report.WriteWait.Seconds > 5 {
		t.Errorf("want operations, a failover and no violation: %+v", report)
	}
	return addr
}

func TestInstallFromAReleaseArchive(t *testing.T) {
	dir, name := t.TempDir(), fmt.Sprintf("baton-v0.0.1-%s-%s", runtime.GOOS, runtime.GOARCH)
	shellIn(t, "..", "scripts/release v0.0.1 "+runtime.GOOS+"/"+runtime.GOARCH, "DIST="+dir)
	shellIn(t, dir, "sha256sum --check SHA256SUMS && tar -xzf "+name+".tar.gz")
	dir = filepath.Join(dir, name)
	if out := shellIn(t, dir, "./baton version; ./baton completion bash | bash -n; test -f LICENSE -a -f docs/install.md"); !strings.HasPrefix(out, "baton v0.0.1 ") {
		t.Errorf("the version is %q", out)
	}
	checkLinks(t, dir)
	shellIn(t, dir, "go build -C examples -o /dev/null ./indexer")
	serveUntil(t, `"msg":"starting"`, nil, "--config", filepath.Join(dir, "packaging", "baton.yaml"))
	runMainJob(t, dir)
}

// checkLinks requires that each link of the manual in dir leads to a file, and to a heading of it if it names one.
func checkLinks(t *testing.T, dir string) {
	link, heading, punctuation := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`), regexp.MustCompile(`(?m)^#+ (.*)`), regexp.MustCompile(`[^\w\- ]`)
	code := regexp.MustCompile("(?s)```.*?```|`[^`]*`")
	for _, page := range append(succeeds(filepath.Glob(filepath.Join(dir, "*.md")))(t), succeeds(filepath.Glob(filepath.Join(dir, "*", "*.md")))(t)...) {
		for _, m := range link.FindAllStringSubmatch(code.ReplaceAllString(string(succeeds(os.ReadFile(page))(t)), ""), -1) {
			target := filepath.Join(filepath.Dir(page), cmp.Or(m[1], filepath.Base(page)))
			_, err := os.Stat(target)
			if err == nil && m[2] != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(string(succeeds(os.ReadFile(target))(t)), -1), func(h []string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == m[2]
			}) {
				err = errors.New("there is no such heading")
			}
			if err != nil {
				t.Errorf("%s has the link %s: %v", strings.TrimPrefix(page, dir), m[0], err)
			}
		}
	}
}

const consumerProgram = `package main

import (
	"context"
	"fmt"
	"os"

	"example.com/baton/changes"
)

func main() {
	consumer, err := changes.Follow(context.Background(), changes.Config{Addrs: os.Args[1:], UntilNow: true})
	count := 0
	for events := []changes.Event{}; err == nil; events, err = consumer.Poll(context.Background()) {
		for _, event := range events {
			count += len(event.Changes)
		}
	}
	fmt.Print(count >= 10000, err)
}
`

// It installs the last commit, not the work tree.
func TestInstallFromACloneAndImportTheConsumer(t *testing.T) {
	dir := t.TempDir()
	noError(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(consumerProgram), 0o600))
	shellIn(t, dir, `
		git clone --quiet --depth 1 "file://$SOURCE" clone
		(cd clone && go install ./cmd/baton)
		go mod init example.org/shop
		go mod edit -require example.com/baton@v0.0.0 -replace example.com/baton=./clone
		go build -mod=mod -o shop .
		rm -rf clone`, "SOURCE="+succeeds(filepath.Abs(".."))(t), "GOBIN="+dir, "GOWORK=off")
	if got := shellIn(t, dir, "./shop "+runMainJob(t, dir)); got != "true EOF" {
		t.Errorf("the consumer should have read the on-sale to its end, but printed %q", got)
	}
}
