package gateway_test

import (
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

func newPatientWorld(t *testing.T) (w *world, patient, other *conn) {
	w = newWorld(t, gateway.Config{Users: shop(), UserTimeouts: map[string]time.Duration{"shop": 15 * time.Second}})
	patient, other = w.dial().says("AUTH shop pohs", "+OK", "INCR a", ":1"), w.dial().says("AUTH root toor", "+OK", "GET a", `$"1"`)
	for _, m := range w.machines {
		m.Process().Kill()
	}
	w.pass(100 * ms)
	return w, patient, other
}

func TestAUserWithItsOwnTimeoutOutlastsAnOutage(t *testing.T) {
	w, patient, other := newPatientWorld(t)
	patient.send("INCR a", "GET a", "MULTI", "INCR a", "INCR b", "EXEC", "MGET a b c", "PUBLISH news x", "DBSIZE", "SUBSCRIBE news")
	began := w.Now()
	if other.says("GET a", "-UNAVAILABLE…"); w.Now()-began > gateway.DefaultTimeout+10*ms {
		t.Errorf("another user has waited for %s", w.Now()-began)
	}
	w.pass(6 * time.Second)
	for i := range w.machines {
		w.start(i)
	}
	patient.expect(":2", `$"2"`, "+OK", "+QUEUED", "+QUEUED", "*[:3 :1]", `*[$"3" $"1" _]`, ":0", ":2", `*[$"subscribe"…`)
}

func TestAUsersOwnTimeoutEnds(t *testing.T) {
	w, patient, _ := newPatientWorld(t)
	began := w.Now()
	patient.says("GET a", "-UNAVAILABLE…", "INCR a", "-UNAVAILABLE…")
	if took := w.Now() - began; took < 15*time.Second || took > 17*time.Second {
		t.Errorf("the errors took %s", took)
	}
}

func TestADrainAnswersAUserWhoseTimeoutIsLonger(t *testing.T) {
	w, patient, _ := newPatientWorld(t)
	patient.send("GET a", "INCR a")
	w.pass(100 * ms)
	began := w.Now()
	w.drain()
	patient.expect("-UNAVAILABLE…", "-UNAVAILABLE…")
	if took := w.Now() - began; took > 2*gateway.DefaultTimeout {
		t.Errorf("the errors took %s", took)
	}
}
