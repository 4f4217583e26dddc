package moving

import (
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/front/trail"
)

// KeptScripts has a keeper follow a cache of scripts.
type KeptScripts struct{ Keeper Keeper }

// Add is told of a script that has entered the cache.
func (k KeptScripts) Add(s *script.Script) { k.Keeper.KeepScript(kept(s)) }

// Drop is told of one that has left.
func (k KeptScripts) Drop(s *script.Script) { k.Keeper.DropScript(kept(s)) }

func kept(s *script.Script) trail.Script {
	return trail.Script{Owner: string(s.Owner), Hash: s.SHA1, Lasting: s.Lasting, Source: s.Source}
}
