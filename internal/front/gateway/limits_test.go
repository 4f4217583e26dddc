package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
)

func newWorldOf(t *testing.T, usersFile string) *world {
	users := must(auth.ParseUsers(usersFile))
	return newWorld(t, gateway.Config{Users: func() auth.Users { return users }})
}

func TestAForbiddenChannelAbortsItsTransaction(t *testing.T) {
	w := newWorldOf(t, "shop data pw prefix=cart:")
	for _, door := range []string{plainAddr, w.active("cart:1").Name() + ":7000"} {
		c := w.dialFrom(w.clients, door).says("AUTH shop pw", "+OK")
		for _, publish := range []string{"PUBLISH orders x", "SPUBLISH orders x", "PUBLISH __keyevent@0__:set card:1"} {
			c.says("MULTI", "+OK", "SET cart:1 paid", "+QUEUED", publish, "-NOPERM…", "EXEC", "-EXECABORT…", "EXISTS cart:1", ":0")
			c.says(publish, "-NOPERM…")
		}
		c.says("EVAL return(redis.call('PUBLISH','orders','x')) 1 cart:1", "-…", "PUBLISH cart:news x", ":0")
	}
}

func TestALimitedUserCreatesNoOtherDatabase(t *testing.T) {
	w := newWorldOf(t, "shop data pw databases=0")
	c := w.dialFrom(w.clients, "n0:7000").says("AUTH shop pw", "+OK")
	for i, request := range []string{"ONCE.OPEN 1 %d", "ONCE.SKIP 2 %d 1 1 1", "ONCE.READ 3 %d 2 2 GET k", "ONCE.UNWATCH 4 %d 0"} {
		c.says(fmt.Sprintf(request, partitions+i), "*[…")
	}
	w.pass(time.Second)
	if made := len(w.settle().Databases); made != 0 {
		t.Errorf("it made %d databases", made)
	}
}

func TestAUsersNamesAreNotThoseOfAUserWithAShorterName(t *testing.T) {
	w := newWorldOf(t, "carts streams pw prefix=cart:\ncarts:eu streams pw prefix=eu:")
	for request, refused := range map[[2]string]bool{
		{"carts", "carts:eu"}: true, {"carts", "carts:eu:audit"}: true, {"carts:eu", "carts"}: true,
		{"carts", "carts"}: false, {"carts", "carts:europe"}: false, {"carts:eu", "carts:eu:audit"}: false,
	} {
		c := w.dialFrom(w.clients, "n0:7000").says("AUTH "+request[0]+" pw", "+OK")
		if reply := c.send("CHANGES.FORGET 0 " + request[1]).next(); strings.HasPrefix(reply.Text, "NOPERM") != refused {
			t.Errorf("%v got %v", request, reply)
		}
	}
}
