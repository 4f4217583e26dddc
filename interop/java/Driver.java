// Drives Jedis for drivers/process.go, with a thread for each request in flight.

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.ClusterCommandArguments;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisCluster;
import redis.clients.jedis.JedisPooled;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.util.JedisClusterCRC16;
import redis.clients.jedis.util.SafeEncoder;

public final class Driver {
  record Options(List<String> addrs, boolean cluster, int protocol, String user, String password) {}

  record Request(int id, String kind, String name, List<String> keys, List<String> args) {
    Protocol.Command command() {
      return Protocol.Command.valueOf(name);
    }

    /** Returns the command's words after its name, for some keys. */
    String[] words(List<String> of) {
      return Stream.concat(of.stream(), args.stream()).toArray(String[]::new);
    }
  }

  private static final Gson JSON = new Gson();

  private final Options options;
  private final String script;
  private UnifiedJedis client;

  private Driver(Options options, String script) {
    this.options = options;
    this.script = script;
  }

  /** Connects at the first request, so that a refused login is that request's error. */
  private synchronized UnifiedJedis client() {
    if (client == null) {
      JedisClientConfig config = DefaultJedisClientConfig.builder()
          .protocol(options.protocol == 3 ? RedisProtocol.RESP3 : null)
          .user(options.user)
          .password(options.password)
          .build();
      List<HostAndPort> addrs = options.addrs.stream().map(HostAndPort::from).toList();
      client = options.cluster
          ? new JedisCluster(Set.copyOf(addrs), config)
          : new JedisPooled(addrs.get(0), config);
    }
    return client;
  }

  /** Borrows a connection, since the cluster client has no transactions of its own. */
  private Jedis borrow(String key) {
    Connection connection = client() instanceof JedisCluster cluster
        ? cluster.getConnectionFromSlot(JedisClusterCRC16.getSlot(key))
        : ((JedisPooled) client()).getPool().getResource();
    return new Jedis(connection);
  }

  private Object send(Request r) {
    String first = r.keys.isEmpty() ? "" : r.keys.get(0);
    return switch (r.kind) {
      case "command" -> client().sendCommand(first, r.command(), r.words(r.keys));
      case "script" -> client().eval(script, r.keys, List.of(r.words(List.of(r.name))));
      case "pipeline" -> pipeline(r);
      case "transaction" -> transaction(r);
      case "watch" -> watch(r, first);
      default -> throw new IllegalArgumentException(r.kind);
    };
  }

  private List<Object> pipeline(Request r) {
    List<Response<Object>> replies = new ArrayList<>();
    try (AbstractPipeline pipeline = (AbstractPipeline) client().pipelined()) {
      for (String key : r.keys) {
        CommandArguments command = options.cluster
            ? new ClusterCommandArguments(r.command())
            : new CommandArguments(r.command());
        replies.add(pipeline.sendCommand(command.key(key).addObjects(r.args)));
      }
    }
    return replies.stream().map(Response::get).toList();
  }

  private List<Object> transaction(Request r) {
    try (Jedis jedis = borrow(r.keys.get(0)); Transaction multi = jedis.multi()) {
      for (String key : r.keys) {
        multi.sendCommand(r.command(), r.words(List.of(key)));
      }
      return multi.exec();
    }
  }

  private List<Long> watch(Request r, String key) {
    try (Jedis jedis = borrow(key)) {
      jedis.watch(key);
      long count = Long.parseLong(Objects.requireNonNullElse(jedis.get(key), "0")) + 1;
      if (!r.name.isEmpty()) {
        jedis.sendCommand(r.command(), key);
      }
      try (Transaction multi = jedis.multi()) {
        multi.set(key, Long.toString(count));
        return multi.exec() == null ? List.of() : List.of(count);
      }
    }
  }

  /** Turns bytes into text, and throws an error that is inside a reply. */
  private static Object plain(Object reply) {
    if (reply instanceof RuntimeException error) {
      throw error;
    }
    if (reply instanceof List<?> list) {
      return list.stream().map(Driver::plain).toList();
    }
    return reply instanceof byte[] bytes ? SafeEncoder.encode(bytes) : reply;
  }

  private void answer(Request r) {
    JsonObject answer = new JsonObject();
    answer.addProperty("id", r.id);
    try {
      answer.add("reply", JSON.toJsonTree(plain(send(r))));
    } catch (RuntimeException error) {
      answer.addProperty("error", error + " " + error.getCause() + " " + List.of(error.getSuppressed()));
    }
    System.out.println(answer);
  }

  public static void main(String[] args) {
    Driver driver = new Driver(JSON.fromJson(args[0], Options.class), args[1]);
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines()
        .forEach(line -> threads.execute(() -> driver.answer(JSON.fromJson(line, Request.class))));
    System.exit(0);
  }
}
