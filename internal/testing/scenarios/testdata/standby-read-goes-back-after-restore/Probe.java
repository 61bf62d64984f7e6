import com.jinhaifreight.plimsoll.*;
import java.nio.file.*;

/** Reads one key from the standby, before and after the marker file appears. */
public final class Probe {
  public static void main(String[] arguments) throws Exception {
    Client db = Client.open(new ClientConfig(arguments[0].split(",")));
    for (String label : new String[] {"ready", "second"}) {
      while (label.equals("second") && !Files.exists(Path.of(arguments[1]))) {
        Thread.sleep(100);
      }
      try {
        System.out.println(label + " " + new String(db.withMaxAge(Client.ANY_AGE).viewStandby(view -> view.get("invoice/1".getBytes())).orElseThrow().value()));
      } catch (PlimsollException failure) {
        System.out.println(label + " " + (failure.getKind() == ErrorKind.HISTORY_DIVERGED ? "diverged" : failure));
      }
    }
  }
}
