import com.jinhaifreight.plimsoll.*;
import java.nio.file.*;
import java.time.Duration;

/** Starts a feed once the marker file exists, and prints its keys. */
public final class Probe {
  public static void main(String[] arguments) throws Exception {
    Client db = Client.open(new ClientConfig(arguments[0].split(",")).setTimeout(Duration.ofMinutes(2)));
    System.out.println("ready");
    while (!Files.exists(Path.of(arguments[1]))) {
      Thread.sleep(100);
    }
    System.out.println("watching");
    try (ChangeFeed feed = db.watch(new WatchOptions().setPrefix("order/".getBytes()))) {
      while (true) {
        feed.readBatch().orElseThrow().transactions().forEach(commit -> System.out.println(new String(commit.mutations().get(0).key())));
      }
    } catch (PlimsollException failure) {
      System.out.println("error " + failure);
    }
  }
}
