package com.jinhaifreight.plimsoll;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The driver of internal/testing/conformance, whose README defines the protocol. It uses only the public API. */
public final class ConformanceDriver {
  private final Map<Long, Snapshot> snapshots = new ConcurrentHashMap<>();
  private volatile Client sharedClient;

  private ConformanceDriver() {}

  public static void main(String[] arguments) throws IOException {
    ConformanceDriver driver = new ConformanceDriver();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      input.lines().forEach(line -> executor.execute(() -> System.out.println(driver.handleRequest(JsonParser.parseString(line).getAsJsonObject()))));
    }
    System.exit(0);
  }

  private JsonObject handleRequest(JsonObject request) {
    JsonObject response = new JsonObject();
    response.add("id", request.get("id"));
    try {
      JsonObject success = response.deepCopy();
      runRequest(new Fields(request), success);
      return success;
    } catch (PlimsollException failure) {
      response.addProperty("error", failure.isImmutable() ? "immutable" : failure.getKind().name().toLowerCase(Locale.ROOT));
      response.addProperty("message", failure.getMessage());
      addBytes(response, "key", failure.getKey());
      if (failure instanceof OutcomeUnknownException) {
        addBytes(response, "transaction_id", ((OutcomeUnknownException) failure).getTransactionId());
      }
    } catch (RuntimeException failure) {
      response.addProperty("error", failure instanceof ApplicationException ? "application" : "unexpected");
      response.addProperty("message", failure.toString());
    }
    return response;
  }

  private void runRequest(Fields request, JsonObject response) {
    Duration timeout = Duration.ofMillis(request.getLong("timeout_ms"));
    if (request.getText("op").equals("open")) {
      sharedClient = Client.open(buildConfig(request).setTimeout(timeout));
      return;
    }
    Duration maxAge = request.getFlag("any_age") ? Client.ANY_AGE : Duration.ofMillis(request.getLong("max_age_ms"));
    Client client = (maxAge.isZero() ? sharedClient : sharedClient.withMaxAge(maxAge)).withTimeout(timeout);
    List<Fields> steps = request.getList("steps").stream().map(step -> new Fields(step.getAsJsonObject())).toList();
    ReadPoint point = new ReadPoint(request.getLong("timestamp"), request.getLong("timeline"));
    switch (request.getText("op")) {
      case "close" -> client.close();
      case "update" -> addResult(response, client.update(transaction -> response.add("reads", runSteps(transaction, steps))));
      case "commit" -> addResult(response, client.commit(buildOneShot(steps)));
      case "view" -> {
        Function<ReadView, ReadPoint> function = view -> {
          response.add("reads", runSteps(view, steps));
          return view.getReadPoint();
        };
        addPoint(response, request.getFlag("standby") ? client.viewStandby(function) : client.view(function));
      }
      case "wait_for_standby" -> client.waitForStandby(point);
      case "get_shard_count" -> response.addProperty("count", client.getShardCount());
      case "find_lost" -> addLookup(response, client.findLostTransactions(request.getByteArrays("transaction_ids")));
      case "open_snapshot" -> {
        Snapshot snapshot = client.openSnapshot(request.getFlag("standby") ? Snapshot.Options.STANDBY : Snapshot.Options.PRIMARY);
        snapshots.put(request.getLong("id"), snapshot);
        addPoint(response, snapshot.getReadPoint());
      }
      case "read_snapshot" -> response.add("reads", runSteps(snapshots.get(request.getLong("snapshot")), steps));
      case "close_snapshot" -> snapshots.get(request.getLong("snapshot")).close();
      case "watch" -> {
        WatchOptions options = new WatchOptions().startAfter(point).setPrefix(request.getBytes("prefix"));
        response.add("transactions", readFeed(sharedClient.watch(options), request.getLong("count"), timeout));
      }
      default -> throw new IllegalArgumentException("unknown op " + request.getText("op"));
    }
  }

  private static ClientConfig buildConfig(Fields request) {
    ClientConfig config = new ClientConfig(request.getList("endpoints").stream().map(JsonElement::getAsString).toArray(String[]::new));
    if (!request.getText("ca_file").isEmpty()) {
      config.setCaFile(Path.of(request.getText("ca_file")));
    }
    if (!request.getText("certificate_file").isEmpty()) {
      config.setCertificateFile(Path.of(request.getText("certificate_file")));
    }
    return config.setToken(request.getText("token"));
  }

  private static OneShot buildOneShot(List<Fields> steps) {
    OneShot transaction = new OneShot();
    for (Fields step : steps) {
      byte[] key = step.getBytes("key");
      switch (step.getStepName()) {
        case "require_absent" -> transaction.requireAbsent(key);
        case "require_present" -> transaction.requirePresent(key);
        case "require_value" -> transaction.requireValue(key, step.getBytes("value"));
        case "require_version" -> transaction.requireVersion(key, step.getLong("version"));
        case "set_standby_durability" -> transaction.setDurability(Durability.STANDBY);
        case "put" -> transaction.put(key, step.getBytes("value"));
        case "delete" -> transaction.delete(key);
        case "delete_range" -> transaction.deleteRange(step.getRange());
        case "add" -> transaction.add(key, step.getLong("amount"));
        case "add_bounded" -> transaction.addBounded(key, step.getLong("amount"), step.getLong("minimum"), step.getLong("maximum"));
        default -> throw new IllegalArgumentException("unknown one-shot step " + step.getStepName());
      }
    }
    return transaction;
  }

  private static JsonArray runSteps(ReadView view, List<Fields> steps) {
    JsonArray reads = new JsonArray();
    for (Fields step : steps) {
      switch (step.getStepName()) {
        case "get" -> reads.add(encodeFoundRows(view.getMany(step.getKeys())));
        case "scan" -> reads.add(encodeRows(view.scan(step.getRange())));
        case "sleep" -> CompletableFuture.runAsync(() -> { }, CompletableFuture.delayedExecutor(step.getLong("duration_ms"), TimeUnit.MILLISECONDS)).join();
        case "fail" -> throw new ApplicationException();
        default -> runUpdateStep((Transaction) view, step, reads);
      }
    }
    return reads;
  }

  private static void runUpdateStep(Transaction update, Fields step, JsonArray reads) {
    byte[] key = step.getBytes("key");
    byte[] value = step.getBytes("value");
    switch (step.getStepName()) {
      case "get_for_update" -> reads.add(encodeFoundRows(update.getManyForUpdate(step.getKeys())));
      case "append" -> {
        Optional<Row> row = update.get(key);
        reads.add(encodeFoundRows(List.of(row)));
        byte[] previous = row.map(Row::value).orElse(new byte[0]);
        update.put(key, ByteBuffer.allocate(previous.length + value.length).put(previous).put(value).array());
      }
      case "set_standby_durability" -> update.setDurability(Durability.STANDBY);
      case "put" -> update.put(key, value);
      case "delete" -> update.delete(key);
      case "delete_range" -> update.deleteRange(step.getRange());
      case "add" -> update.add(key, step.getLong("amount"));
      case "add_bounded" -> update.addBounded(key, step.getLong("amount"), step.getLong("minimum"), step.getLong("maximum"));
      default -> throw new IllegalArgumentException("unknown step " + step.getStepName());
    }
  }

  private static JsonArray readFeed(ChangeFeed feed, long count, Duration timeout) {
    JsonArray transactions = new JsonArray();
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS).execute(feed::close);
    try (feed) {
      while (transactions.size() < count) {
        feed.readBatch().orElseThrow().transactions().stream().limit(count - transactions.size())
            .forEach(commit -> transactions.add(encodeCommit(commit)));
      }
    }
    return transactions;
  }

  private static void addLookup(JsonObject response, LostLookup lookup) {
    JsonArray transactions = new JsonArray();
    for (LostLookup.Entry entry : lookup.transactions()) {
      JsonObject encoded = encodeCommit(new ChangeBatch.Commit(0, entry.transactionId(), entry.wallTime(), entry.mutations()));
      encoded.addProperty("state", entry.state().name().toLowerCase(Locale.ROOT));
      transactions.add(encoded);
    }
    response.add("transactions", transactions);
    response.addProperty("incomplete_reason", lookup.incompleteReason());
  }

  private static JsonObject encodeCommit(ChangeBatch.Commit commit) {
    JsonArray mutations = new JsonArray();
    for (ChangeBatch.Mutation mutation : commit.mutations()) {
      JsonObject step = encodeEntry(mutation.key(), mutation.value());
      step.addProperty("op", mutation.kind().name().toLowerCase(Locale.ROOT));
      step.addProperty("amount", Long.toString(mutation.amount()));
      mutations.add(step);
    }
    JsonObject encoded = new JsonObject();
    encoded.addProperty("timestamp", Long.toUnsignedString(commit.timestamp()));
    addBytes(encoded, "transaction_id", commit.transactionId());
    encoded.add("mutations", mutations);
    return encoded;
  }

  private static JsonArray encodeFoundRows(List<Optional<Row>> rows) {
    return encodeRows(rows.stream().flatMap(Optional::stream).toList());
  }

  private static JsonArray encodeRows(Iterable<Row> rows) {
    JsonArray encoded = new JsonArray();
    for (Row row : rows) {
      JsonObject entry = encodeEntry(row.key(), row.value());
      entry.addProperty("version", Long.toUnsignedString(row.version()));
      encoded.add(entry);
    }
    return encoded;
  }

  private static JsonObject encodeEntry(byte[] key, byte[] value) {
    JsonObject entry = new JsonObject();
    addBytes(entry, "key", key);
    addBytes(entry, "value", value);
    return entry;
  }

  private static void addResult(JsonObject response, Result<?> result) {
    addPoint(response, result.toReadPoint());
    addBytes(response, "transaction_id", result.transactionId());
    response.addProperty("durability", result.durability() == Durability.DEFAULT ? "" : result.durability().name().toLowerCase(Locale.ROOT));
  }

  private static void addPoint(JsonObject response, ReadPoint point) {
    response.addProperty("timestamp", Long.toUnsignedString(point.timestamp()));
    response.addProperty("timeline", Long.toUnsignedString(point.timeline()));
  }

  private static void addBytes(JsonObject object, String name, byte[] bytes) {
    object.addProperty(name, Base64.getEncoder().encodeToString(bytes));
  }

  private static final class ApplicationException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A request or step, in which an absent or null field is empty, zero or false. */
  private record Fields(JsonObject object) {
    Optional<JsonElement> findField(String name) {
      return Optional.ofNullable(object.get(name)).filter(field -> !field.isJsonNull());
    }

    String getText(String name) {
      return findField(name).map(JsonElement::getAsString).orElse("");
    }

    long getLong(String name) {
      return findField(name).map(field -> field.getAsBigInteger().longValue()).orElse(0L);
    }

    boolean getFlag(String name) {
      return Boolean.parseBoolean(getText(name));
    }

    byte[] getBytes(String name) {
      return Base64.getDecoder().decode(getText(name));
    }

    List<JsonElement> getList(String name) {
      List<JsonElement> elements = new ArrayList<>();
      findField(name).ifPresent(field -> field.getAsJsonArray().forEach(elements::add));
      return elements;
    }

    List<byte[]> getKeys() {
      return getByteArrays("keys");
    }

    List<byte[]> getByteArrays(String name) {
      return getList(name).stream().map(key -> Base64.getDecoder().decode(key.getAsString())).toList();
    }

    String getStepName() {
      return getText("op") + (getFlag("bounded") ? "_bounded" : "");
    }

    Range getRange() {
      Range range = Range.of(getBytes("start"), getBytes("end")).withLimit((int) getLong("limit"));
      range = findField("shard").isPresent() ? range.inShard((int) getLong("shard")) : range;
      return getFlag("reverse") ? range.reversed() : range;
    }
  }
}
