package command_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command"
)

func TestRights(t *testing.T) {
	n := newNode(t)
	n.expect(`auth x => -ERR AUTH <password> called without any password configured…`)
	n.connect(0)
	n.expect(`
		get k => -NOAUTH Authentication required.
		ping => -NOAUTH…
		hello 3 => -NOAUTH HELLO must be called…
		hello 3 auth app wrong => -WRONGPASS…
		quit => +SESSION
		auth app data => +OK
		get k => _
		acl whoami => $"app"
		flushall => -NOPERM User app has no permissions to run the 'flushall' command
		client kill id 1 => -NOPERM…
		changes.info => -NOPERM…
		baton backup x => -NOPERM…
		auth indexer streams => +OK
		get k => -NOPERM…
		eval "return 1" 0 => -NOPERM…
		cluster keyslot foo => :12182
		changes.info => +SESSION
		auth all => +OK
		flushall => +OK`)
	n.clients[1].Reset()
	n.expect(`get k => -NOAUTH…`)
}

func TestClients(t *testing.T) {
	n := newNode(t)
	n.connect(n.clients[0].Rights)
	n.nowMs += 5000
	n.expect(`
		client getname => _
		client setname "a b" => -ERR Client names cannot contain spaces, newlines or special characters.
		hello 2 setname shop => *[$"server"…
		client setinfo LIB-NAME go-redis => +OK
		client list id 2 => $"id=2 addr=127.0.0.1:2 laddr=127.0.0.1:7001 name=shop age=5 db=0 user=default resp=2 lib-name=go-redis lib-ver=\n"
		client list => $"id=1 …
		client kill 127.0.0.1:9 => -ERR No such client
		client kill id 2 => :0
		client kill type normal => :1
		hello 4 => -NOPROTO unsupported protocol version
		select 16 => -ERR DB index is out of range`)
	if len(n.killed) != 1 || n.killed[0].ID != 1 {
		t.Errorf("killed %v", n.killed)
	}
}

// The two sequences after CLIENT CACHING YES are those of rueidis's DoCache.
func TestNoReadOfANodeCanBeCached(t *testing.T) {
	const refused = "-ERR client-side caching is not supported…"
	newNode(t).expect(`
		client tracking on => ` + refused + `
		client tracking on bcast => ` + refused + `
		client tracking on bcast optin => -ERR OPTIN and OPTOUT are not compatible with BCAST
		client tracking on optin => +OK
		get k => _
		client caching yes => ` + refused + `
		get k => ` + refused + `
		get k => _
		client caching yes => ` + refused + `
		multi => +SESSION
		pttl k => ` + refused + `
		get k => ` + refused + `
		exec => +SESSION
		get k => _`)
}

func TestTrackingRefusesOptionsThatDoNotFit(t *testing.T) {
	newNode(t).expect(`
		client tracking maybe => -ERR syntax error
		client tracking on prefix => -ERR syntax error
		client tracking on prefix a => -ERR PREFIX option requires BCAST…
		client tracking on bcast prefix a prefix ab => -ERR Prefix 'ab' overlaps…
		client tracking on bcast prefix ` + strings.Repeat("x", 501) + ` => -ERR a connection tracks at most…
		client tracking on optin optout => -ERR You can't specify both…
		client tracking on redirect x => -ERR value is not an integer…
		client tracking on redirect 0 => -ERR The client ID…
		client tracking on redirect 1 redirect 2 => -ERR A client can only redirect…
		client caching yes => -ERR CLIENT CACHING can be called only…
		client getredir => :-1
		client tracking on optin noloop => +OK
		client tracking on optout => -ERR You can't switch OPTIN/OPTOUT…
		client tracking on bcast => -ERR You can't switch BCAST…
		client caching no => -ERR CLIENT CACHING NO is only valid…
		client trackinginfo => *[$"flags" *[$"on" $"optin" $"noloop"] $"redirect" :0 $"prefixes" *[]]
		client tracking off => +OK
		client getredir => :-1`)
}

func TestCluster(t *testing.T) {
	n := newNode(t)
	const one, two = "00000001000000000000000c0000000000000000", "00000002000000000000000c0000000000000000"
	n.expect(`cluster slots => *[*[:0 :16383 *[$"127.0.0.1" :7001 $"` + one + `" *[]]]]`)
	n.place(1, 2, 2, 1)
	n.m.Nodes[1].Down = true
	n.expect(`
		cluster myid => $"` + one + `"
		cluster slots => *[*[:0 :4095 *[$"127.0.0.1" :7001 $"` + one + `" *[]]] *[:4096 :12287 *[$"127.0.0.1" :7002…
		cluster shards => *[*[$"slots" *[:0 :4095 :12288 :16383] $"nodes" *[*[$"id" $"` + one + `" $"port" :7001…
		cluster nodes => $"` + one + ` 127.0.0.1:7001@8001 myself,master - 0 0 5 connected 0-4095 12288-16383\n` +
		two + ` 127.0.0.1:7002@8002 master,fail? - 0 0 5 disconnected 4096-12287\n"
		cluster info => $"cluster_state:ok\r\ncluster_slots_assigned:16384\r\ncluster_slots_ok:8192\r\n…`)
	n.place(1, 2, 2, 1)
	n.m.Entries[2].Index = 7
	n.m.BeginAt(format.Level4)
	n.expect(`
		cluster actives 0 => *[$"version" :7 $"partitions" :4 $"actives" *[*[$"127.0.0.1:7001" :0 :3] *[$"127.0.0.1:7002" :1 :2]] $"cluster" $"000000000000000c" $"history" $"0000000000000000" $"level" :4]
		cluster actives 5 => *[$"version" :7 $"partitions" :4 $"actives" *[*[$"127.0.0.1:7002" :2]] $"cluster" $"000000000000000c" $"history" $"0000000000000000" $"level" :4]
		cluster actives 7 => *[$"version" :7 $"partitions" :4 $"actives" *[] $"cluster" $"000000000000000c" $"history" $"0000000000000000" $"level" :4]
		cluster actives 9 => *[$"version" :7 $"partitions" :4 $"actives" *[] $"cluster" $"000000000000000c" $"history" $"0000000000000000" $"level" :4]
		cluster actives -1 => -ERR value is not an integer…`)
	n.m = nil
	n.expect(`
		cluster actives 0 => -CLUSTERDOWN…
		cluster slots => -CLUSTERDOWN…
		cluster shards => -CLUSTERDOWN…
		cluster nodes => -CLUSTERDOWN…
		cluster info => $"cluster_state:fail…
		dbsize => :0`)
}

func TestDescriptions(t *testing.T) {
	n := newNode(t)
	n.expect(`
		command info MSET nosuch => *[*[$"mset" :-3 *[+write +denyoom] :1 :-1 :2 *[+@write +@string]…
		command info eval => *[*[$"eval" :-3 *[+write +noscript +movablekeys] :0 :0 :0…
		command getkeys zunionstore d 2 a b weights 1 2 => *[$"d" $"a" $"b"]
		command getkeys eval x 0 => *[]
		command getkeys ping x => -ERR The command has no key arguments
		command list filterby pattern CLUSTER|S* => *[$"cluster|shards" $"cluster|slots"]
		command docs get => *[$"get" *[$"summary" $"Returns a string." $"group" $"string"]]
		acl help => *[+ACL <subcommand>…
		config get MAXMEM* save => *[$"maxmemory" $"1000" $"maxmemory-policy" $"noeviction" $"save" $""]
		info keyspace cluster => $"# Cluster\r\ncluster_enabled:1\r\n\r\n# Keyspace\r\ndb0:keys=3,expires=0,avg_ttl=0\r\n"`)
	described := 0
	for _, entry := range n.do("command").Parts {
		described += 1 + len(entry.Parts[9].Parts)
	}
	if described != len(command.All()) || !strings.Contains(n.do("info").Text, "loading:0\r\n") {
		t.Errorf("COMMAND describes %d of %d, and INFO is %s", described, len(command.All()), n.do("info"))
	}
}
