//go:build interop

package interop

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"testing"

	"example.com/baton/interop/drivers"
)

// A shop is a running web application, known by its URL.
type shop string

func startExpress(t *testing.T, addrs ...string) shop {
	must(t, installJS())
	return startShop(t, "node", append([]string{drivers.Path("js", "shop.js")}, addrs...)...)
}

func startDjango(t *testing.T, addr string) shop {
	return startShop(t, "python3", drivers.Path("python", "shop.py"), addr)
}

func startShop(t *testing.T, program string, args ...string) shop {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stderr = os.Stderr
	_, err := cmd.StdinPipe()
	must(t, err)
	output, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var port int
	_, err = fmt.Fscan(output, &port)
	must(t, err)
	return shop(fmt.Sprintf("http://127.0.0.1:%d", port))
}

// A browser gets a shop's pages, and keeps its cookies. The status is 0 if there was no answer.
type browser func(path string) (status int, body string)

var transport = &http.Transport{MaxIdleConnsPerHost: 16}

func (s shop) newBrowser() browser {
	cookies, _ := cookiejar.New(nil)
	client := http.Client{Jar: cookies, Timeout: patience, Transport: transport}
	return func(path string) (int, string) {
		response, err := client.Get(string(s) + path)
		if err != nil {
			return 0, err.Error()
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return 0, err.Error()
		}
		return response.StatusCode, string(body)
	}
}

// browse has each caller visit the shop with several browsers in turn, and sometimes log one out. The page
// counts its session's visits, so a failed read or write shows even if the framework hides the error, as Django does.
func (s shop) browse() *drivers.Crowd {
	const visitsPerSession = 5
	var browsers sync.Map
	return drivers.Gather(func(caller, number int) error {
		stored, _ := browsers.LoadOrStore([2]int{caller, number % drivers.Lanes}, s.newBrowser())
		get, visits := stored.(browser), number/drivers.Lanes%visitsPerSession+1
		if status, body := get("/visit"); status != http.StatusOK || body != strconv.Itoa(visits) {
			return fmt.Errorf("visit %d of a session gave %d %.200q", visits, status, body)
		}
		if visits == visitsPerSession {
			if status, body := get("/logout"); status != http.StatusOK {
				return fmt.Errorf("logging out gave %d %.200q", status, body)
			}
		}
		return nil
	})
}
