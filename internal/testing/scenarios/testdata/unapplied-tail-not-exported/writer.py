"""Puts distinct keys through one HTTP address, kills the given processes after DURATION seconds, and prints the acknowledged keys."""
import http.client, os, signal, sys, threading, time
address, duration, process_ids = sys.argv[1], float(sys.argv[2]), [int(value) for value in sys.argv[3:]]
acknowledged, deadline = [], time.time() + duration
def write_keys(writer_index):
    connection = http.client.HTTPConnection(address, timeout=3)
    try:
        for index in range(100000):
            key = f"order-{writer_index}-{index}-end"
            connection.request("PUT", "/v1/keys/" + key, "accepted")
            response = connection.getresponse()
            body = response.read()
            if index == 0 and response.status >= 300: print(response.status, body, file=sys.stderr)
            if response.status // 100 == 2:
                acknowledged.append(key)
            if time.time() > deadline:
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGKILL)
                return
    except (OSError, http.client.HTTPException):
        pass
threads = [threading.Thread(target=write_keys, args=(index,)) for index in range(32)]
for thread in threads: thread.start()
for thread in threads: thread.join()
print("\n".join(acknowledged))
