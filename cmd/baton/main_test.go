package main

import "testing"

func TestLeadingZerosDoNotMakeAFlagOctal(t *testing.T) {
	for _, c := range [][2]string{{"serve", "workers"}, {"up", "port"}, {"init", "partitions"}} {
		cmd, _, err := newRootCommand().Find(c[:1])
		if err == nil {
			err = cmd.ParseFlags([]string{"--" + c[1], "010"})
		}
		if got, _ := cmd.Flags().GetInt(c[1]); got != 10 || err != nil {
			t.Errorf("%s --%s 010 gave %d, %v", c[0], c[1], got, err)
		}
	}
}
