//go:build interop

package e2e_test

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

var pagePicture = flag.String("picture", "", "run a longer load, and save PNGs of the status page just after the failover")

// browser drives one tab of Chromium, by the DevTools protocol over a pipe.
type browser struct {
	t        *testing.T
	requests *os.File
	replies  *bufio.Reader
	id       int
	session  string
}

func openBrowser(t *testing.T) *browser {
	theirRequests, requests, err := os.Pipe()
	noError(t, err)
	replies, theirReplies, err := os.Pipe()
	noError(t, err)
	cmd := exec.Command("chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--hide-scrollbars",
		"--remote-debugging-pipe", "--user-data-dir="+t.TempDir())
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{theirRequests, theirReplies}, &syscall.SysProcAttr{Setpgid: true}
	noError(t, cmd.Start())
	_, _ = theirRequests.Close(), theirReplies.Close()
	t.Cleanup(func() {
		_, _, _, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait(), requests.Close(), replies.Close()
	})
	b := &browser{t: t, requests: requests, replies: bufio.NewReader(replies)}
	var tab struct{ TargetID, SessionID string }
	b.call("Target.createTarget", map[string]any{"url": "about:blank"}, &tab)
	b.call("Target.attachToTarget", map[string]any{"targetId": tab.TargetID, "flatten": true}, &tab)
	b.session = tab.SessionID
	b.call("Runtime.enable", nil, nil)
	b.resize(1280)
	return b
}

func (b *browser) resize(width int) {
	b.call("Emulation.setDeviceMetricsOverride", map[string]any{"width": width, "height": 960, "deviceScaleFactor": 1, "mobile": false}, nil)
}

func (b *browser) savePicture(path string) {
	var picture struct{ Data []byte }
	b.call("Page.captureScreenshot", map[string]any{"captureBeyondViewport": true}, &picture)
	noError(b.t, os.WriteFile(path, picture.Data, 0o644))
}

func (b *browser) call(method string, params map[string]any, result any) {
	b.id++
	request := struct {
		ID      int            `json:"id"`
		Session string         `json:"sessionId,omitempty"`
		Method  string         `json:"method"`
		Params  map[string]any `json:"params,omitempty"`
	}{b.id, b.session, method, params}
	succeeds(b.requests.Write(append(succeeds(json.Marshal(request))(b.t), 0)))(b.t)
	for {
		text := succeeds(b.replies.ReadBytes(0))(b.t)
		reply := struct {
			ID            int
			Method        string
			Result, Error any
		}{Result: result}
		noError(b.t, json.Unmarshal(text[:len(text)-1], &reply))
		if reply.Error != nil || reply.Method == "Runtime.exceptionThrown" {
			b.t.Fatalf("%s: %s", method, text)
		}
		if reply.ID == b.id {
			return
		}
	}
}

func (b *browser) evaluate(expression string) string {
	var answer struct{ Result struct{ Value any } }
	b.call("Runtime.evaluate", map[string]any{"expression": expression}, &answer)
	return fmt.Sprint(answer.Result.Value)
}

// shows waits until an element's text matches a JavaScript pattern.
func (b *browser) shows(selector, pattern string) {
	b.t.Helper()
	soon(b.t, selector+" to show "+pattern, func() bool {
		time.Sleep(20 * time.Millisecond)
		return b.evaluate(fmt.Sprintf("new RegExp(%q).test(document.querySelector(%q)?.innerText)", pattern, selector)) == "true"
	})
}

func TestPageFollowsARealFailover(t *testing.T) {
	ctx, c := t.Context(), testcluster.New(t, testcluster.Options{Env: []string{"BATON_PASSWORD=pw"}, Login: client.Options{Password: "pw"}})
	names, rate := []string{"<img src=x onerror=alert(1)>"}, "1000"
	if *pagePicture != "" {
		names, rate = []string{"search-indexer", "fraud-scorer"}, "10000"
	}
	commands := [][]string{{"bench", "onsale", "--keys", "50000", "--connections", "16", "--consumers", "0", "--probe=false", "--duration", "10m", "--rate", rate}}
	for _, name := range names {
		commands = append(commands, []string{"follow", "--name", name})
	}
	for _, args := range commands {
		cmd := c.Command(ctx, args...)
		noError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
	}
	gateway := succeeds(c.StartGateway(ctx))(t)
	app := redis.NewClient(&redis.Options{Addr: gateway.Addr, Password: "pw"})
	defer app.Close()
	key := "<img/src=x/onerror=alert(2)>"
	if *pagePicture != "" {
		key = "seatmap:{gala}"
	}
	noError(t, app.Set(ctx, key, strings.Repeat("v", 300<<10), 0).Err())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			app.StrLen(ctx, key)
		}
	}()
	direct := redis.NewClient(&redis.Options{Addr: c.Addrs()[0], Password: "pw"})
	defer direct.Close()
	soon(t, "the nodes to remember some load", func() bool {
		var past []admin.Moment
		text := succeeds(direct.Do(ctx, "BATON", "ADMIN", `{"op":"past"}`).Text())(t)
		time.Sleep(100 * time.Millisecond)
		return json.Unmarshal([]byte(text), &past) == nil && len(past) > 3
	})
	status := succeeds(c.Status(ctx))(t)
	victim, b := c.Named(status.Partitions[0].Active), openBrowser(t)
	if *pagePicture != "" {
		time.Sleep(50 * time.Second) // to fill the plots
	}
	opened := time.Now()
	b.call("Page.navigate", map[string]any{"url": "http://default:pw@" + c.Node((victim.Index+1)%4).HTTPAddr}, nil)
	b.shows("#health", "^healthy$")
	b.shows("#detail", `Active\s+`+victim.Name)
	b.shows("#write-rate", "[1-9]")
	b.shows("#write-p99", "[1-9]")
	b.shows("#consumers", strings.NewReplacer("(", `\(`, ")", `\)`).Replace(names[0]))
	b.shows("#hot", regexp.QuoteMeta(key))
	b.shows("#large", regexp.QuoteMeta(key)+`\s+string\s+\d+\s+300 KiB`)
	b.shows("#busiest", `^\d+\s+n\d`)
	b.shows("#gateways", regexp.QuoteMeta(gateway.Addr)+`\s+[1-9]`)
	if b.evaluate(`document.querySelectorAll("section img").length`) != "0" {
		t.Error("the name of a consumer or a key became an element")
	}
	soon(t, "the plots to begin before the page was opened", func() bool {
		return b.evaluate(fmt.Sprintf(`document.querySelector("#throughput").dataset.since < %d`, opened.Add(-2*time.Second).UnixMilli())) == "true"
	})
	const grid = `[...document.querySelectorAll("#nodes canvas")].map((canvas) => canvas.toDataURL()).join()`
	drawn := b.evaluate(grid)

	noError(t, c.WaitSettled(ctx))
	killed := time.Now()
	victim.Kill()
	b.shows("#health", "short of copies")
	b.shows("#up", "3 of 4")
	b.shows("#serving", "1,024 of 1,024")
	b.shows(".node.down", victim.Name)
	b.shows("#changes", "failover")
	soon(t, "all failovers to be counted", func() bool {
		var ever, since int // on a starved machine, there may have been others before
		for _, change := range succeeds(c.Status(ctx))(t).RoleChanges {
			if change.Cause != "failover" {
				continue
			}
			if ever += change.Count; change.Time.After(killed) {
				since += change.Count
			}
		}
		return since == 256 && b.evaluate(`[...document.querySelectorAll("#changes tr")].filter((row) => row.cells[1].innerText === "failover")
			.reduce((sum, row) => sum + Number(row.cells[3].innerText), 0)`) == fmt.Sprint(ever)
	})
	now := succeeds(c.Status(ctx))(t).Partitions[0]
	b.shows("#detail", `Active\s+`+now.Active)
	b.shows("#log", fmt.Sprintf("^%08x", now.Epoch))
	if b.evaluate(grid) == drawn {
		t.Error("the grid has not moved")
	}
	if *pagePicture != "" {
		time.Sleep(1500 * time.Millisecond)
		b.savePicture(*pagePicture)
	}
	b.resize(360)
	soon(t, "the page to fit a phone", func() bool {
		return b.evaluate(`document.documentElement.scrollWidth <= 360 &&
			[...document.querySelectorAll(".card, .scroll, td:not(.id), .title > *")].every((e) => e.scrollWidth <= e.clientWidth + 1 || e.closest("#consumers"))`) == "true"
	})
	if *pagePicture != "" {
		b.savePicture(strings.TrimSuffix(*pagePicture, ".png") + "-phone.png")
	}

	noError(t, victim.Restart(ctx))
	noError(t, c.WaitSettled(ctx))
	b.shows("#health", "^healthy$")
	b.shows("#detail", `Active\s+`+victim.Name)
}
