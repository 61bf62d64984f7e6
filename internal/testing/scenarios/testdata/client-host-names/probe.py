"""The arguments are the endpoints, the CA bundle, a client certificate and an address that must be refused."""

import sys

import plimsoll

endpoints, ca_file, certificate_file, refused_address = sys.argv[1:]
for address in [*endpoints.split(","), refused_address]:
    failure, is_refused = None, address == refused_address
    try:
        with plimsoll.Client(address, ca_file=ca_file, certificate_file=certificate_file, timeout=3 if is_refused else 30) as db:
            db.put(b"python/" + address.encode(), b"written")
    except plimsoll.UnavailableError as error:
        failure = error
    if bool(failure) != is_refused:
        print(f"the Python client's connection to {address} has the error {failure}")
        sys.exit(1)
