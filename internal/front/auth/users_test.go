package auth

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

func TestAuthenticate(t *testing.T) {
	users, err := ParseUsers(fmt.Sprintf("# staff\r\nshop data pa#ss\r\n\r\nindexer\tdata,streams sha256:%x\nops all root\nops all next\nblank all sha256:%x",
		sha256.Sum256([]byte("hidden")), sha256.Sum256(nil)))
	if err != nil {
		t.Fatal(err)
	}
	single := Users{}
	if err := single.SetPassword("one"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		users          Users
		name, password string
		want           Rights
	}{
		{users, "shop", "pa#ss", Data},
		{users, "indexer", "hidden", Data | Streams},
		{users, "indexer", fmt.Sprintf("sha256:%x", sha256.Sum256([]byte("hidden"))), 0},
		{users, "ops", "root", All},
		{users, "ops", "next", All},
		{users, "shop", "root", 0},
		{users, "nobody", "root", 0},
		{users, "blank", "", 0},
		{users, DefaultUser, "", 0},
		{single, DefaultUser, "one", All},
		{single, DefaultUser, "", 0},
		{nil, DefaultUser, "", All},
		{nil, "shop", "", 0},
	} {
		if got := c.users.Authenticate(c.name, c.password); got != c.want {
			t.Errorf("%q with %q has rights %b, want %b", c.name, c.password, got, c.want)
		}
	}
	if single.SetPassword("two") == nil {
		t.Error("the default user got a second password")
	}
}

func TestBadUsersFileIsRefusedWithoutQuotingIt(t *testing.T) {
	for text, want := range map[string]string{
		"# nobody\n":                        "no user",
		"shop hunter2":                      "line 1: want three words",
		"shop data hunter2 more":            "line 1: want three words",
		"\nshop hunter2 data":               "line 2: the rights",
		"shop data hunter2\nshop all x":     "line 2: this user is listed twice",
		"a all 1\na all 2\na all hunter2":   "line 3: this user has two passwords already",
		"shop data hunter2\u200b":           "line 1: the name or the password has an invisible character",
		"shop all hunter2 prefix=a":         "admin right can have no limits",
		"shop data hunter2 prefix=a*":       "no pattern",
		"shop data hunter2 prefix=":         "1 to 1,024 bytes",
		"shop data hunter2 prefix=\ufeffa":  "a limit has an invisible character",
		"shop data hunter2 databases=1,16":  "from 0 to 15",
		"shop data hunter2 databases=":      "from 0 to 15",
		"a read 1 prefix=a\na read hunter2": "line 2: this user is listed twice",
		"shop data sha256:hunter2":          "64 hexadecimal",
		"shop data,,streams hunter2\nmore":  "line 1: the rights",
	} {
		if _, err := ParseUsers(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParseUsers(f *testing.F) {
	f.Add("default all x\n# note\nshop data,streams sha256:00")
	f.Fuzz(func(t *testing.T, text string) {
		if users, err := ParseUsers(text); err == nil && users.Authenticate(DefaultUser, "") != 0 {
			t.Fatal("a users file left the node open")
		}
	})
}

func TestAUsersFileTakesNoCommentOrDigestForAPassword(t *testing.T) {
	for _, line := range []string{"shop data #later", "shop data # prefix=cart:", "shop data SHA256:" + strings.Repeat("a", 64)} {
		if _, err := ParseUsers(line); err == nil || !strings.Contains(err.Error(), "sha256:") {
			t.Errorf("%q gave %v", line, err)
		}
	}
}

func TestCommasAndQuotesInAPrefixAllowNoMore(t *testing.T) {
	for _, prefix := range []string{"a:,b:", `"b:"`} {
		g, err := ParseGrant("data", []string{"prefix=" + prefix})
		if err != nil || !g.Limits.AllowsKey([]byte(prefix+"1")) || g.Limits.AllowsKey([]byte("a:1")) || g.Limits.AllowsKey([]byte("b:1")) {
			t.Errorf("%s gave %q and %v", prefix, g.Limits.Prefixes(), err)
		}
	}
}
