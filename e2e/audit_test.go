package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// logs waits for a line of the audit trail, in which @ stands for a client's address.
func logs(t *testing.T, n *testcluster.Node, message, fields string) {
	t.Helper()
	line := regexp.MustCompile(`(?m)^time=\S+ level=\w+ msg="` + message + `" (node=\S+ )?` + strings.ReplaceAll(regexp.QuoteMeta(fields), "@", `addr=127\.0\.0\.1:\d+`) + `$`)
	soon(t, fmt.Sprintf("%s to log %s %s", n.Name, message, fields), func() bool { return line.MatchString(succeeds(n.Log())(t)) })
}

func metricsAs(t *testing.T, n *testcluster.Node, user, password string) string {
	request := succeeds(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.HTTPAddr+"/metrics", nil))(t)
	request.SetBasicAuth(user, password)
	response := succeeds(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	return string(succeeds(io.ReadAll(response.Body))(t))
}

func TestRefusalsAndOperatorsCommandsLeaveATrail(t *testing.T) {
	c := newLimitedCluster(t, "shop data,streams shop prefix={t}mine: databases=0")
	if all := c.Logs(10_000); strings.Contains(all, "command refused") || strings.Contains(all, "login failed") {
		t.Errorf("there is a false alarm:\n%s", all)
	}
	for _, n := range []*testcluster.Node{c.Node(0), c.gateway.Node} {
		stranger, shop, ops := c.as("shop", n.Addr), c.as("shop", n.Addr), c.as("default", n.Addr)
		c.says(ops, "+OK", "ACL|LOG|RESET")
		c.says(stranger, "-WRONGPASS", "RESET", "AUTH|shop|hush", "AUTH|shop|hush2", "HELLO|3|AUTH|hush\nlevel=FORGED|shop")
		c.says(stranger, "-NOAUTH", "PING", "SET|hush|hush")
		for _, requests := range [][]string{
			{"MSET|{t}mine:1|hush|{t}hush|hush"}, {"MULTI", "SET|hush|hush"}, {"DISCARD", "FLUSHALL"}, {"ACL|LOG"}, {"PUBLISH|hush|hush"},
			{"SUBSCRIBE|{t}mine:1|hush2"}, {"EVAL|return redis.call('get', '{t}hush')|1|{t}mine:1"}, {"SELECT|3"},
		} {
			c.says(shop, "NOPERM", requests...)
		}
		metricsAs(t, n, "shop", "hush")

		inScript := "{t}hush"
		if n != c.Node(0) {
			inScript = "" // only the node knows it
		}
		want := []string{
			"2 auth toplevel auth shop", "1 auth toplevel hello (no such user)", "1 key toplevel {t}hush shop", "1 key multi hush shop",
			"1 command toplevel flushall shop", "1 command toplevel acl|log shop", "1 channel toplevel hush shop", "1 channel toplevel hush2 shop",
			"1 key lua " + inScript + " shop", "1 database toplevel 3 shop", "1 auth http GET /metrics shop",
		}
		for _, protocol := range []int{2, 3} {
			app := redis.NewClient(&redis.Options{Addr: n.Addr, Password: "default", Protocol: protocol})
			var got []string
			for _, e := range slices.Backward(succeeds(app.ACLLog(t.Context(), 100).Result())(t)) {
				if got = append(got, fmt.Sprint(e.Count, " ", e.Reason, " ", e.Context, " ", e.Object, " ", e.Username)); !strings.HasPrefix(e.ClientInfo.Addr, "127.0.0.1:") {
					t.Errorf("an entry is from %+v", e.ClientInfo)
				}
			}
			if noError(t, app.Close()); !slices.Equal(got, want) {
				t.Errorf("%s has\n%q, want\n%q", n.Name, got, want)
			}
		}
		metrics := metricsAs(t, n, "default", "default")
		for _, count := range []string{`{kind="failed_login"} 4`, `{kind="refused_command"} 9`} {
			if !strings.Contains(metrics, "baton_audit_events_total"+count+"\n") {
				t.Errorf("%s lacks %s: %s", n.Name, count, regexp.MustCompile(`baton_audit.*`).FindAllString(metrics, -1))
			}
		}

		c.says(ops, ":0", "CLIENT|KILL|USER|x\nlevel=FORGED")
		c.says(ops, "+OK", "FLUSHALL")
		logs(t, n, "login failed", "user=shop @ command=auth")
		logs(t, n, "login failed", `user="(no such user)" @ command=hello`)
		logs(t, n, "login failed", `user=shop @ command="GET /metrics"`)
		logs(t, n, "command refused", `@ command=set reason="not logged in"`)
		logs(t, n, "command refused", "user=shop @ command=mset reason=key")
		logs(t, n, "operator's command", `user=default @ command=client|kill detail="USER x\nlevel=FORGED"`)
		logs(t, n, "operator's command", "user=default @ command=flushall")
		logs(t, n, "operator's command", "user=default @ command=acl|log detail=RESET")
	}

	c.says(c.as("shop", c.gateway.Addr), "NOPERM", "CHANGES.CONSUME|theirs|0")
	logs(t, c.gateway.Node, "command refused", "user=shop @ command=changes.consume reason=command")
	shop := c.as("shop", c.Node(0).Addr)
	c.says(shop, "NOPERM", "CHANGES.OPEN|0|NOW")
	logs(t, c.Node(0), "command refused", "user=shop @ command=changes.open reason=command")
	c.says(shop, "NOPERM", `BATON|ADMIN|{"op":"drain","node":"n1"}`)
	logs(t, c.Node(0), "command refused", "user=shop @ command=baton|admin reason=command")
	c.as("default", c.Node(0).Addr).Call("BATON", "ADMIN", `{"op":"undrain","node":"n1"}`)
	logs(t, c.Node(0), "operator's command", `user=default @ command="baton undrain" detail="{\"op\":\"undrain\",\"node\":\"n1\"}"`)
	if all := c.Logs(10_000); strings.Contains(all, "hush") || strings.Contains(all, "\nlevel=FORGED") {
		t.Errorf("a log has a client's text:\n%s", all)
	}
}

func TestARotationStaysHealthyAndShowsWhoHasTheOldPassword(t *testing.T) {
	c := newLimitedCluster(t, "shop data shop")
	op := operate(t, c.Cluster)
	warns := func(s *admin.Status, text string) bool {
		return slices.ContainsFunc(s.Warnings, func(line string) bool { return strings.Contains(line, text) })
	}
	change := func(users ...string) {
		c.files.write("users", users...)
		for i, n := range append(c.Nodes(), c.gateway.Node) {
			reload(t, "msg=reloaded", n)
			op.await("the step to show", func(s *admin.Status) bool {
				if slices.ContainsFunc(s.Problems, func(line string) bool { return strings.Contains(line, "user") }) {
					t.Fatalf("the problems are %q", s.Problems)
				}
				return s.Healthy && warns(s, "user shop is changing its password") == (i < 2)
			})
		}
	}
	direct, indirect := c.as("shop", c.Node(1).Addr), c.as("shop", c.gateway.Addr)
	c.says(indirect, `"a"`, "CLIENT|SETNAME|forgotten", "GET|{t}mine:1")
	change("shop data shop", "shop data new")
	op.await("the old password to show", func(s *admin.Status) bool { return warns(s, "user shop still uses its old password, from 127.0.0.1 (") })

	wire.Dial(t, c.gateway.Addr, 2, "AUTH", "shop", "new")
	if list := c.as("default", c.gateway.Addr).Call("CLIENT", "LIST", "OLDPASSWORD").Text; strings.Count(list, "\n") != 1 || !strings.Contains(list, "name=forgotten") {
		t.Errorf("the list is %q", list)
	}
	c.says(direct, "+OK", "AUTH|shop|shop", "AUTH|shop|new")
	logs(t, c.Node(1), "login with an old password", "user=shop @")
	c.says(indirect, "+OK", "AUTH|shop|new")
	op.await("nobody to have the old password", func(s *admin.Status) bool { return !warns(s, "old password") })
	change("shop data new")
	c.says(indirect, `"a"`, "GET|{t}mine:1")
	if all := c.Logs(10_000); strings.Contains(all, "only at the next start") {
		t.Errorf("a reload saw changes that nobody made:\n%s", all)
	}
}
