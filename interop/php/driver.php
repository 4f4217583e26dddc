<?php
// Drives phpredis for drivers/process.go, one request at a time.

declare(strict_types=1);

function connect(stdClass $options): Redis|RedisCluster
{
    $login = isset($options->password) ? [$options->user, $options->password] : null;
    if ($options->cluster) {
        return new RedisCluster(null, $options->addrs, 0, 0, false, $login); // the zeros are the default timeouts
    }
    [$host, $port] = explode(':', $options->addrs[0]);
    $client = new Redis();
    $client->connect($host, (int) $port);
    if ($login) {
        $client->auth($login);
    }
    return $client;
}

/** @param list<string> $words */
function command(Redis|RedisCluster $client, string $name, array $words): mixed
{
    return match ($name) {
        'MGET', 'DEL', 'UNLINK', 'EXISTS' => $client->$name($words),
        'MSET' => $client->mset(array_column(array_chunk($words, 2), 1, 0)),
        'ZADD' => $client->zAdd($words[0], (float) $words[1], $words[2]),
        'ZPOPMIN' => array_keys($client->zPopMin($words[0]) ?: []),
        default => $client->$name(...$words),
    };
}

/** @return list<int> */
function watch(Redis|RedisCluster $client, string $key, string $name): array
{
    $client->watch($key);
    $next = (int) $client->get($key) + 1;
    if ($name !== '') {
        $client->$name($key);
    }
    $replies = $client->multi()->set($key, $next)->exec();
    return $replies === [true] ? [$next] : [];
}

function send(Redis|RedisCluster $client, string $script, stdClass $r): mixed
{
    switch ($r->kind) {
        case 'command':
            return command($client, $r->name, [...$r->keys, ...$r->args]);
        case 'watch':
            return watch($client, $r->keys[0], $r->name);
        case 'script':
            return $client->eval($script, [...$r->keys, $r->name, ...$r->args], count($r->keys));
    }
    $each = fn (): array => array_map(fn (string $key): mixed => command($client, $r->name, [$key, ...$r->args]), $r->keys);
    if ($r->kind === 'pipeline' && $client instanceof RedisCluster) {
        return $each(); // it has no pipelines
    }
    $client->multi($r->kind === 'pipeline' ? Redis::PIPELINE : Redis::MULTI);
    try {
        $each();
    } catch (RedisException $refusal) {
        $client->discard(); // or it stays in MULTI
        throw $refusal;
    }
    return $client->exec() ?: throw new RedisException('EXEC failed: ' . $client->getLastError());
}

set_error_handler(fn (int $level, string $warning): never => throw new ErrorException($warning));
$client = connect(json_decode($argv[1]));
while ($line = fgets(STDIN)) {
    $request = json_decode($line);
    $answer = ['id' => $request->id];
    try {
        $client->clearLastError();
        $answer['reply'] = send($client, $argv[2], $request);
        $failed = $answer['reply'] === false && $request->name !== 'GET'; // most errors are not thrown
        $answer['error'] = $client->getLastError() ?? ($failed ? 'the call returned false' : null);
    } catch (RedisException | RedisClusterException | ErrorException $error) {
        $answer['error'] = $error->getMessage();
    }
    echo json_encode($answer), "\n";
}
