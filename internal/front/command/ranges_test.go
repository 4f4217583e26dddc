package command_test

import (
	"fmt"
	"testing"
)

func TestRangesOfNamesWhoseScoresDiffer(t *testing.T) {
	for _, members := range []int{0, 1000} { // packed, and a tree
		n := newNode(t)
		for i := range members {
			n.do("zadd", "z", fmt.Sprint(4+i/3), fmt.Sprintf("d%04d", i))
		}
		n.expect(fmt.Sprintf(`
			zadd z 1 a 2 b 3 c => :3
			zrangebylex z [b [c => *[$"b" $"c"]
			zrevrangebylex z [c (a => *[$"c" $"b"]
			zlexcount z (a (c => :1
			zremrangebylex z [c + => :%d
			zrange z 0 -1 => *[$"a" $"b"]`, 1+members))
	}
}
