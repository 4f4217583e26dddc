package auth

import (
	"strings"
	"testing"
)

func TestWhichNodesCanBePeers(t *testing.T) {
	credentials := func(text string) Credentials {
		listed, letters, _ := strings.Cut(text, "|")
		var users Users
		if listed != "" {
			users = usersOf(listed)
		}
		var secrets []string
		for _, letter := range letters {
			secrets = append(secrets, strings.Repeat(string(letter), minSecretBytes))
		}
		c, err := NewCredentials(users, secrets)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	for pair, want := range map[[2]string]bool{
		{"|", "|"}:                                 true,
		{"|a", "|ba"}:                              true,
		{"ops all 1|a", "shop data 2|ab"}:          true,
		{"ops all 1|", "ops all 1\nops all 2|"}:    true,
		{"ops all 1|", "ops all 1\nshop data 2|"}:  true,
		{"shop data 1|", "shop data 1\nb data 2|"}: true,
		{"|a", "|"}:                                false,
		{"ops all 1|a", "ops all 1|b"}:             false,
		{"ops all 1|", "|"}:                        false,
		{"shop data 1|", "|"}:                      false,
		{"ops all 1|a", "|a"}:                      false,
		{"ops all 1|", "ops all 2|"}:               false,
		{"ops all 1\nshop data 2|", "shop all 2|"}: false,
	} {
		if a, b := credentials(pair[0]), credentials(pair[1]); a.Admits(b) != want || b.Admits(a) != want {
			t.Errorf("%q: want %t", pair, want)
		}
	}
}
