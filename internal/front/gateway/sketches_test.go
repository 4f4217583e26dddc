package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func TestABatchOfPFADDsLogsOnlyWhatChanges(t *testing.T) {
	w := newWorld(t, gateway.Config{Timeout: time.Minute})
	c := w.dial()
	for _, batch := range []struct{ keys, commands, each int }{{1, 3000, 100}, {20, 30_000, 1}} {
		script := fmt.Sprintf(`for i=1,%d do local e={} for j=1,%d do e[j]=i*1000+j end redis.call('pfadd',KEYS[1]..i%%%d,unpack(e)) end`,
			batch.commands, batch.each, batch.keys)
		atOnce := fmt.Sprintf(`local e={} for i=%d,%d,%[1]d do for j=1,%[3]d do e[#e+1]=i*1000+j end if #e==1500 then redis.call('pfadd',KEYS[1],unpack(e)) e={} end end`,
			batch.keys, batch.commands, batch.each)
		c.says("FLUSHALL", "+OK")
		for _, source := range []string{script, atOnce} {
			c.says("EVAL "+strings.ReplaceAll(source, " ", "~")+" 1 {k}", "_")
		}
		count := c.send("PFCOUNT {k}").next().String()
		c.says("PFCOUNT {k}0", count, "PFCOUNT {k} {k}0", count)
	}
}
