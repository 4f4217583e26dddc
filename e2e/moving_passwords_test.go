//go:build interop

package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

func TestARunningImportAndWayBackLogInWithTheirNewPassword(t *testing.T) {
	r := newRotation(t, testcluster.Options{Nodes: 1, Partitions: 4, Env: []string{"BATON_REDIS_PASSWORD=" + redisPassword}})
	m := &move{depot: &depot{Cluster: r.cluster, operator: r.operator}}
	from, to := m.source(), m.target()
	importing := m.start(append([]string{"import", from.url}, r.login...)...)
	importing.await("msg=following")
	following := m.following(fillBack("back", to.url, r.login...))
	count := func(n int) {
		m.do(from.client, fmt.Sprint("PFADD visitors ", n), "INCR visits") // the way back reads the first whole
		soon(t, "the count", func() bool {
			return to.client.Get(m.ctx, "visits").Val() == fmt.Sprint(n) && to.client.Exists(m.ctx, "visitors").Val() == 1
		})
	}
	count(1)
	r.files.write("password", "new") // before the nodes have it
	time.Sleep(1500 * time.Millisecond)
	m.do(from.client, "SET meanwhile 1")
	m.awaitKey(to.client, "meanwhile")
	r.files.write("password", "old")
	r.switchPassword()
	count(2)
	m.must(importing.stop())
	m.must(following.stop())
}
