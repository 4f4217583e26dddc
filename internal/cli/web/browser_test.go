//go:build interop

package web

import (
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"example.com/baton/internal/front/auth"
)

func TestPageFollowsAFailoverInABrowser(t *testing.T) {
	users := auth.Users{}
	if err := users.SetPassword("pw"); err != nil {
		t.Fatal(err)
	}
	site := httptest.NewServer(running(t, users).http.Handler)
	defer site.Close()
	out, err := exec.CommandContext(t.Context(), "chromium", "--headless", "--no-sandbox", "--disable-background-networking",
		"--user-data-dir="+t.TempDir(), "--virtual-time-budget=200000", "--dump-dom", strings.Replace(site.URL, "//", "//default:pw@", 1)).Output()
	if err != nil {
		t.Fatal(err)
	}
	page := string(out)
	for _, want := range []string{
		"<title>Baton: partly serving</title>", `class="node down"`, "serving in epoch 2", ">failover</td>", "00000001aaaaaaaa", ">&lt;img src=x",
	} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %s", want)
		}
	}
	if strings.Contains(page, `<img src="x"`) {
		t.Error("a name became an element")
	}
	if t.Failed() {
		t.Log(page)
	}
}
