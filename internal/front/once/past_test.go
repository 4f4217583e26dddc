package once_test

import (
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/once"
)

func TestAPastIsOneNumber(t *testing.T) {
	for _, c := range []struct {
		sent, read once.Past
		arg        string
	}{
		{arg: "0"},
		{once.Past{Final: true}, once.Past{Final: true}, "1"},
		{once.Past{Waited: -time.Second}, once.Past{}, "0"},
		{once.Past{Waited: 7500 * time.Microsecond, Final: true}, once.Past{Waited: 7 * time.Millisecond, Final: true}, "15"},
		{once.Past{Waited: time.Minute}, once.Past{Waited: once.MostWaited}, "120000"},
	} {
		arg := strings.Fields(string(c.sent.Append(nil)))[1]
		if read, ok := once.ParsePast([]byte(arg)); arg != c.arg || read != c.read || !ok {
			t.Errorf("%+v was sent as %s, and read as %+v", c.sent, arg, read)
		}
	}
	for _, bad := range []string{"", "-1", "x", "9223372036854775808"} {
		if _, ok := once.ParsePast([]byte(bad)); ok {
			t.Errorf("%q was taken", bad)
		}
	}
}
