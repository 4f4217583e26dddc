package e2e_test

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestAConnectionWithTLSOutlivesCrashesAndLosesNoElement(t *testing.T) {
	for _, mode := range []string{"--hide-crashes=true", "--hide-crashes=false"} {
		t.Run(mode, func(t *testing.T) {
			c, ctx, crew := newSecuredCluster(t), t.Context(), newCrew(t)
			g := succeeds(c.StartGateway(ctx, append(tlsFlagsOf(c.authority), testcluster.HandoverFlag, "--timeout=30s", "--supervise", mode)...))(t)
			secure := redis.Options{Addr: g.Addr, Password: "hush-default", TLSConfig: c.tls.Clone()}
			secure.TLSConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			older := secure
			older.TLSConfig = c.tls.Clone()
			older.TLSConfig.MaxVersion, older.TLSConfig.ClientSessionCache = tls.VersionTLS12, tls.NewLRUClientSessionCache(1)
			for i, size := range []int{1, 1, 1, 1000, 50_000, 2 << 20, 1, 1, 50_000} {
				options := secure
				if i > 5 {
					options = older
				}
				app, queue, filler := steadfast(t, options), fmt.Sprint("jobs", i), strings.Repeat("x", size)
				app.LPop(ctx, queue)
				crew.repeat(queue, func(n int64) error {
					pipe, job := app.Pipeline(), fmt.Sprint(n, filler)
					length, popped := pipe.RPush(ctx, queue, job), pipe.LPop(ctx, queue)
					if _, err := pipe.Exec(ctx); err != nil || popped.Val() != job {
						return fmt.Errorf("job %d is %.20q: %w", n, popped.Val(), err)
					}
					return counted(length, 1)
				})
			}
			again := succeeds(tls.Dial("tcp", g.Addr, secure.TLSConfig))(t)
			if noError(t, again.Close()); !again.ConnectionState().DidResume {
				t.Error("a session is not resumed")
			}
			for range 4 {
				crew.awaitProgress()
				crashAs(t, g, secure, func() {})
			}
			crew.awaitProgress()
			crew.end()

			older.TLSConfig = older.TLSConfig.Clone()
			older.TLSConfig.CipherSuites = []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA} // which crypto/tls serves
			noError(t, steadfast(t, older).Incr(ctx, "n").Err())
			noError(t, g.Terminate())
		})
	}
}
