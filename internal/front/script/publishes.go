package script

import (
	"bytes"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// MayPublish is false only if no run of the script can publish a message.
func (s *Script) MayPublish() bool {
	if s.publishes.Load() == 0 {
		if !s.NoWrites && mayPublish(s.body) {
			s.publishes.Store(1)
		} else {
			s.publishes.Store(-1)
		}
	}
	return s.publishes.Load() > 0
}

// mayPublish reports false only for a script that certainly cannot: one that calls redis.call and its kin, or a local
// name for them, only with a literal name that is not PUBLISH or SPUBLISH. Any other use of them, or of a table that
// holds them, could hide a message. It goes by the tokens, and so takes no account of scopes, which errs on the safe side.
func mayPublish(body []byte) bool {
	all, aliases := tokensOf(body), map[string]bool{}
	for i, token := range all {
		if token.Type != parse.TIdent {
			continue
		}
		before, after := all[max(0, i-3):i], all[i+1:]
		switch name := token.Str; {
		case name == "_G", aliases[name] && !after.callSilently():
			return true
		case name != "redis" && name != "server":
		case !after.startWith('.', parse.TIdent):
			return true
		case after[1].Str != "call" && after[1].Str != "pcall":
		case before.startWith(parse.TLocal, parse.TIdent, '=') && after[2:].startStatement():
			aliases[before[1].Str] = true
		case !after[2:].callSilently():
			return true
		}
	}
	return false
}

type tokens []ast.Token

// tokensOf is for a source that compiles.
func tokensOf(source []byte) (all tokens) {
	scanner, lexer := parse.NewScanner(bytes.NewReader(source), ""), &parse.Lexer{}
	for {
		token, err := scanner.Scan(lexer)
		if err != nil || token.Type == parse.EOF {
			return all
		}
		all, lexer.PrevTokenType = append(all, token), token.Type
	}
}

func (ts tokens) startWith(types ...int) bool {
	return len(ts) >= len(types) && slices.EqualFunc(ts[:len(types)], types, func(t ast.Token, typ int) bool { return t.Type == typ })
}

// callSilently reports whether they start with arguments of which the first names a command that does not publish.
func (ts tokens) callSilently() bool {
	named := ts.startWith('(', parse.TString, ',') || ts.startWith('(', parse.TString, ')')
	return named && !strings.EqualFold(ts[1].Str, "publish") && !strings.EqualFold(ts[1].Str, "spublish")
}

// startStatement reports that they do not continue the expression before them.
func (ts tokens) startStatement() bool {
	starters := []int{';', parse.TIdent, parse.TLocal, parse.TIf, parse.TFor, parse.TWhile, parse.TRepeat, parse.TDo, parse.TReturn}
	return len(ts) > 0 && slices.Contains(starters, ts[0].Type)
}
