import com.jinhaifreight.plimsoll.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;

/** Commits 60 values of 100 kB at once. */
public final class Probe {
  public static void main(String[] arguments) {
    Client db = Client.open(new ClientConfig(arguments[0]).setTimeout(Duration.ofMinutes(5)));
    long startTime = System.nanoTime();
    byte[] value = new byte[100_000];
    new Random().nextBytes(value);
    Map<String, Integer> counts = new TreeMap<>();
    IntStream.range(0, 60).mapToObj(index -> db.commitAsync(new OneShot().put(("row/" + index).getBytes(), value))
        .handle((result, failure) -> failure == null ? "committed" : ((PlimsollException) failure).getKind().name()))
        .toList().forEach(outcome -> counts.merge(outcome.join(), 1, Integer::sum));
    System.out.println("Java after " + (System.nanoTime() - startTime) / 1_000_000_000 + " s: " + counts);
    System.exit(counts.getOrDefault("committed", 0) == 60 ? 0 : 1);
  }
}
