package command

import (
	"bytes"
	"testing"
)

func TestANameIsFoundInAnyCaseAndWithNoOtherByte(t *testing.T) {
	for _, s := range byName {
		if s == nil {
			continue
		}
		name := bytes.ToUpper([]byte(s.Name))
		for i, was := range name {
			for c := range 256 {
				name[i] = byte(c)
				if found := byName.find(name); (found == s) != Is(name, s.Name) || found != nil && !Is(name, found.Name) {
					t.Fatalf("%q gives %v", name, found)
				}
			}
			name[i] = was
		}
	}
}
