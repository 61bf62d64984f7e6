import static java.nio.charset.StandardCharsets.UTF_8;

import com.jinhaifreight.plimsoll.Client;
import com.jinhaifreight.plimsoll.ClientConfig;
import com.jinhaifreight.plimsoll.PlimsollException;
import java.nio.file.Path;
import java.time.Duration;

/** The arguments are the endpoints, the CA bundle, a client certificate and an address that must be refused. */
public final class Probe {
  public static void main(String[] arguments) {
    for (String address : (arguments[0] + "," + arguments[3]).split(",")) {
      boolean isRefused = address.equals(arguments[3]);
      ClientConfig config = new ClientConfig(address).setTimeout(Duration.ofSeconds(isRefused ? 3 : 30));
      PlimsollException failure = null;
      try (Client db = Client.open(config.setCaFile(Path.of(arguments[1])).setCertificateFile(Path.of(arguments[2])))) {
        db.update(transaction -> transaction.put(("java/" + address).getBytes(UTF_8), "written".getBytes(UTF_8)));
      } catch (PlimsollException thrown) {
        failure = thrown;
      }
      if ((failure != null) != isRefused) {
        System.out.println("the Java client's connection to " + address + " has the error " + failure);
        System.exit(1);
      }
    }
  }
}
