package com.jinhaifreight.plimsoll;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's HOST:PORT. The host of an IPv6 address has no brackets. */
record Address(String host, int port) {
  private static final Pattern PATTERN = Pattern.compile("(?:\\[([^\\]\\s]+)]|([^/,:\\s]+)):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  static Address parseAddress(String text) {
    Matcher matcher = PATTERN.matcher(text);
    Limits.checkArgument(matcher.matches() && Integer.parseInt(matcher.group(3)) <= MAX_PORT, "the endpoint '" + text + "' is not HOST:PORT");
    return new Address(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), Integer.parseInt(matcher.group(3)));
  }
}
