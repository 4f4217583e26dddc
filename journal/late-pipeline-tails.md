# The late part of a pipeline

## The problem

If the first reply to a pipeline is `TRYAGAIN` or `CLUSTERDOWN`, go-redis sends the whole pipeline again. A node therefore runs no write
behind such a reply, but it forgets the refusal once its input has run dry. With go-redis 9.24, a `GET` on a partition that was down, and an `INCR`
on a live one that arrived 400 ms later, the counter read 4.

To a node, the late part of a pipeline and the first command after it are the same bytes. No timer tells them apart. So either the reply is
never sent, or the connection never runs another write.

## The options

Only the last was built. The others were judged from go-redis's source.

| Option | Why not |
|---|---|
| Close the connection after the refusal | go-redis also resends a whole pipeline after a broken connection. A write that ran before the refusal would then be the one repeated. Clients that share one connection would fail every command on it. |
| Refuse the connection's writes for ever | Clients keep the connection, and starve. |
| An error that nobody retries | It gives up the retries that hide short role changes. |
| `MOVED` to the same node, or `READONLY` | go-redis drops the connection at each, so an outage becomes a storm of dials. Its caller ends up with an error that misleads. |
| `ASK` to the same node | Chosen. |

## The choice

go-redis follows `ASK` command by command, keeps the connection, and puts `ASKING` before each command that it sends again. The first reply of that
second pipeline is thus `OK`, so the real error can follow, and is what the caller normally sees. Only connections that name themselves go-redis get `ASK`,
since other clients resend single commands, and some follow a redirect many times with no pause.

## What it costs, and what is left

- A lone command gets two of its four attempts with no pause before them, and a pipeline gets two attempts. Each still waits at the node.
- go-redis's single-server client does not follow `ASK`, so it reports a refusal that it used to retry. It belongs on a gateway.
- A pipeline that begins with a command without keys, such as `DBSIZE`, keeps the real error, since those commands are sent by the single-server client.
  So does a client whose name is switched off. For both, only the node's memory of the refusal stands between a late write and its repeat.
