package simulation

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/node"
)

func TestStoredRepliesStopGrowingAtTheMemoryLimit(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		s, key := c.servers[0], c.keyIn(0)
		s.reconfigure(func(l *node.Limits) { l.MemoryLimit = 4 << 20 })
		defer s.reconfigure(func(*node.Limits) {})
		c.call(s).send("SETRANGE " + key + " 20000 x").expect(":")
		w, number := c.call(s).openID(0), 1
		for ; w.write(number, 1, "GET "+key).next().Parts[1].Text == "done"; number++ {
			if number == 2500 {
				c.violate("50 MB of replies are stored")
				return
			}
		}
		w.write(number, number, "DEL "+key).expect(answer(number, "done", ":1"))
		c.expect(c.pass(time.Second))
		w.write(number+1, number, "EXISTS "+key).expect(answer(number+1, "done", ":0"))
	})
}

// crowd lowers a node's limit, and has a client that never comes back leave it full of replies with key's value.
func crowd(c *cluster, s *server, key string) {
	s.reconfigure(func(l *node.Limits) { l.MemoryLimit = 4 << 20 })
	dead, number := c.call(s).openID(0), 1
	for number < 2500 && dead.write(number, 1, "GET "+key).next().Parts[1].Text == "done" {
		number++
	}
	s.reconfigure(func(l *node.Limits) { l.MemoryLimit = 1 }) // so they take it 32 MiB past that
}

func TestADeadClientsRepliesRefuseNothingJustPastTheLimit(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		s, key := c.servers[0], c.keyIn(0)
		c.call(s).send("SETRANGE " + key + " 20000 x").expect(":")
		crowd(c, s, key)
		s.reconfigure(func(l *node.Limits) { l.MemoryLimit = 1 << 20 }) // which leaves 1 MiB of the 32
		defer s.reconfigure(func(*node.Limits) {})

		stored := 0
		for stored < 80 && !strings.Contains(c.call(s).openID(0).write(1, 1, "GETEX "+key+" EX 600").next().String(), "OOM") {
			stored++
		}
		if stored < 40 || stored > 60 {
			c.violate("%d more replies of 20 KB were stored", stored)
		}
	})
}

func TestADeadClientsRepliesStopNoDeleteOrPop(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		s, key, element := c.servers[0], c.keyIn(0), strings.Repeat("x", 4000)
		queue := "{" + key + "}queue"
		c.call(s).send("SETRANGE "+key+" 20000 x", "RPUSH "+queue+" "+element+" "+element).expect(":", ":2")
		crowd(c, s, key)
		defer s.reconfigure(func(*node.Limits) {})

		w := c.call(s).openID(0)
		w.write(1, 1, "GET "+key).expect(answer(1, "done", "-OOM"))
		w.write(2, 2, "LPOP "+queue).expect(answer(2, "done", "$4000"))
		w.write(3, 3, "GETRANGE "+key+" 0 3999").expect(answer(3, "done", "$4000")) // in the room of the last reply
		w.write(4, 4, "DEL "+queue).expect(answer(4, "done", ":1"))
	})
}

func TestADeadClientsRepliesStopNoPopByAScript(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		s, key, element := c.servers[0], c.keyIn(0), strings.Repeat("x", 4000)
		queue := "{" + key + "}queue"
		c.call(s).send("SETRANGE "+key+" 20000 x", "RPUSH "+queue+" "+element+" "+element).expect(":", ":2")
		crowd(c, s, key)
		defer s.reconfigure(func(*node.Limits) {})

		w, eval := c.call(s).openID(0), func(source string) string { return `EVAL "` + source + `" 1 ` + queue }
		w.write(1, 1, eval("local\\x20e=redis.call('lpop',KEYS[1])redis.call('rpush',KEYS[1],e)return(e)")).expect(answer(1, "done", "-OOM"))
		w.write(2, 2, eval("return(redis.call('lpop',KEYS[1]):rep(2))")).expect(answer(2, "done", "-OOM"))
		w.write(3, 3, eval("return(redis.call('lpop',KEYS[1]))")).expect(answer(3, "done", "$4000"))
	})
}

func TestADeadClientsRepliesStopNoScriptThatRemovesWhatItRead(t *testing.T) {
	play(t, oneNodeOfTwoPartitions, func(c *cluster) {
		s, key, element := c.servers[0], c.keyIn(0), strings.Repeat("x", 4000)
		queue, job := "{"+key+"}queue", "{"+key+"}job"
		lapsing, seats := "{"+key+"}lapsing", "{"+key+"}seats"
		c.call(s).send("SETRANGE "+key+" 20000 x", "RPUSH "+queue+" "+element+" "+element, "SET "+job+" "+element).expect(":", ":2", "+OK")
		c.call(s).send("SET "+lapsing+" "+element+element+element, "HSET "+seats+" kept 1 f "+strings.Repeat(element, 4)).expect("+OK", ":2")
		crowd(c, s, key)
		defer s.reconfigure(func(*node.Limits) {})

		w := c.call(s).openID(0)
		for i, step := range [][3]string{
			{queue, "'lindex',k,0)redis.call('ltrim',k,0,-1)return(e)", "-OOM"},
			{job, "'get',k)redis.call('del',k,k)return(e..e)", "-OOM"},
			{queue, "'lindex',k,0)redis.call('ltrim',k,1,-1)return(e)", "$4000"},
			{job, "'get',k)redis.call('del',k)return(e..e)", "$8000"}, // half is the room of the last reply
			{lapsing, "'get',k)redis.call('expire',k,0)return(e)", "$12000"},
			{seats, "'hget',k,'f')redis.call('rename',k,k..2)redis.call('rename',k..2,k)return(e)", "-OOM"},
			{seats, "'hget',k,'f')redis.call('hexpire',k,100,'fields',1,'f')return(e)", "-OOM"},
			{seats, "'hgetex',k,'ex',0,'fields',1,'f')return(e[1])", "$16000"},
		} {
			w.write(i+1, i+1, `EVAL "local\x20k=KEYS[1]local\x20e=redis.call(`+step[1]+`" 1 `+step[0]).expect(answer(i+1, "done", step[2]))
		}
	})
}
