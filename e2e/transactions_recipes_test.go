package e2e_test

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster/wire"
)

var (
	recipeScript  = regexp.MustCompile("(?s)```lua\n(-- (\\w+):.*?)```")
	recipeConsole = regexp.MustCompile("(?s)```console\n(.*?)```")
)

// TestRecipes runs the examples in docs/recipes.md, and acts out their comments.
func TestRecipes(t *testing.T) {
	page, err := os.ReadFile("../docs/recipes.md")
	if err != nil {
		t.Fatal(err)
	}
	scripts := map[string]string{}
	for _, m := range recipeScript.FindAllStringSubmatch(string(page), -1) {
		scripts["@"+m[2]] = m[1]
	}
	var lines []string
	for _, m := range recipeConsole.FindAllStringSubmatch(string(page), -1) {
		lines = append(lines, strings.Split(strings.TrimSpace(m[1]), "\n")...)
	}
	if len(scripts) == 0 || len(lines) == 0 {
		t.Fatal("the page has no recipes")
	}
	c, key := wire.New(t), ""
	dial := c.Dial
	for i := 0; i < len(lines); i++ {
		switch words := strings.Fields(lines[i]); {
		case strings.HasPrefix(lines[i], "# the node fails"):
			victim := c.Active(key)
			victim.Kill()
			c.Partition(key)
			c.Revive(victim)
		case lines[i] == "# through a gateway":
			g := succeeds(c.StartGateway(t.Context(), "--timeout=30s"))(t)
			dial = func(string) *wire.Conn { return wire.Dial(t, g.Addr, 3) }
		case words[0] == "#":
			pause, err := time.ParseDuration(words[1])
			c.Must(err)
			time.Sleep(pause)
		default:
			args := words[1:]
			if key = args[1]; args[0] == "EVAL" {
				args[1], key = scripts[args[1]], args[3]
			}
			r := dial(key).Call(args...)
			printed := map[byte]string{'+': r.Text, ':': "(integer) " + r.Text, '$': strconv.Quote(r.Text), '_': "(nil)"}[r.Kind]
			if i++; printed != lines[i] {
				t.Fatalf("%s\ngave %s, but the page says %s", lines[i-1], r, lines[i])
			}
		}
	}
}
