import com.jinhaifreight.plimsoll.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

public class Probe {
  public static void main(String[] arguments) throws Exception {
    Client db = Client.open(new ClientConfig(arguments[0].split(","))
        .setCaFile(Path.of(arguments[1])).setToken(Files.readString(Path.of(arguments[2])).trim()));
    new Thread(() -> {
      for (int index = 0; index < 1_000_000; index++) {
        db.commit(new OneShot().put(("b/" + (10 + index % 10) + "/row").getBytes(), new byte[1]));
      }
    }).start();
    for (int round = 0; round < 5; round++) {
      AtomicInteger attemptCount = new AtomicInteger();
      try {
        db.withTimeout(Duration.ofSeconds(10)).update(txn -> {
          attemptCount.incrementAndGet();
          for (String prefix : List.of("a/", "b/")) {
            for (int index = 10; index < 20; index++) {
              txn.scan(Range.ofPrefix((prefix + index + "/").getBytes())).forEach(row -> {});
            }
          }
          java.util.concurrent.locks.LockSupport.parkNanos(30_000_000);
          txn.put("a/report".getBytes(), new byte[1]);
        });
      } catch (PlimsollException failure) {
        System.out.println("the update failed after " + attemptCount + " attempts in 10 s: " + failure.getMessage());
        System.exit(attemptCount.get() > 20 ? 1 : 2);
      }
    }
    System.out.println("5 updates have committed");
  }
}
