import com.jinhaifreight.plimsoll.*;
import java.time.Duration;

public class Probe {
  public static void main(String[] arguments) {
    for (int closedCount = 0; closedCount < 16; closedCount++) {
      try (Client db = Client.open(new ClientConfig(arguments[0].split(",")))) {
        ChangeFeed feed = db.withTimeout(Duration.ofSeconds(10)).watch(new WatchOptions());
        feed.readBatch();
        if (arguments[1].equals("1")) {
          feed.close();
        }
      } catch (PlimsollException failure) {
        System.out.println("a feed is refused for 10 s after " + closedCount + " closed clients: " + failure.getMessage());
        System.exit(failure.getKind() == ErrorKind.THROTTLED ? 1 : 2);
      }
    }
    System.out.println("16 clients in a row have opened a feed");
  }
}
