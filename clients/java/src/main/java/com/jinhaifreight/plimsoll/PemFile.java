package com.jinhaifreight.plimsoll;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The certificates and the private key of a PEM file. Like a node, it accepts keys in PKCS #8, PKCS #1 and SEC 1. Netty reads only the first. */
final class PemFile {
  private static final Pattern CERTIFICATE_PATTERN = Pattern.compile("-----BEGIN CERTIFICATE-----([A-Za-z0-9+/=\\s]+)-----END");
  private static final Pattern KEY_PATTERN = Pattern.compile("-----BEGIN (RSA |EC )?PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END");
  private static final byte[] DER_ZERO = {2, 1, 0};
  private static final int OCTET_STRING_TAG = 0x04;
  private static final int SEQUENCE_TAG = 0x30;
  private static final int LONG_LENGTH_FLAG = 0x80;

  final X509Certificate[] certificates;
  private final Path path;
  private final String text;

  PemFile(Path path) throws IOException, GeneralSecurityException {
    this.path = path;
    text = Files.readString(path, StandardCharsets.ISO_8859_1);
    List<X509Certificate> parsed = new ArrayList<>();
    for (Matcher block = CERTIFICATE_PATTERN.matcher(text); block.find();) {
      ByteArrayInputStream encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)));
      parsed.add((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded));
    }
    if (parsed.isEmpty()) {
      throw new IOException(path + " holds no PEM certificate");
    }
    certificates = parsed.toArray(X509Certificate[]::new);
  }

  /** Returns the key of the first certificate. */
  PrivateKey parsePrivateKey() throws IOException, GeneralSecurityException {
    Matcher block = KEY_PATTERN.matcher(text);
    if (!block.find()) {
      throw new IOException(path + " holds no unencrypted PEM private key");
    }
    PublicKey publicKey = certificates[0].getPublicKey();
    byte[] encoded = Base64.getMimeDecoder().decode(block.group(2));
    if (block.group(1) != null) {
      // PKCS #8 wraps the other formats, with the algorithm identifier that the public key has too.
      encoded = encodeElement(SEQUENCE_TAG, DER_ZERO, getAlgorithmIdentifier(publicKey), encodeElement(OCTET_STRING_TAG, encoded));
    }
    return KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  /** Returns the first element of the key's SubjectPublicKeyInfo. That of an RSA key or a named curve has under 128 bytes. */
  private static byte[] getAlgorithmIdentifier(PublicKey key) {
    byte[] info = key.getEncoded();
    int start = 2 + ((info[1] & LONG_LENGTH_FLAG) == 0 ? 0 : info[1] & (LONG_LENGTH_FLAG - 1));
    return Arrays.copyOfRange(info, start, start + 2 + info[start + 1]);
  }

  /** Returns a DER element of under 64 KiB. */
  private static byte[] encodeElement(int tag, byte[]... parts) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(content::writeBytes);
    int length = content.size();
    ByteBuffer element = ByteBuffer.allocate(length + 4).put((byte) tag);
    if (length > 0xff) {
      element.put((byte) (LONG_LENGTH_FLAG | 2)).put((byte) (length >> 8));
    } else if (length >= LONG_LENGTH_FLAG) {
      element.put((byte) (LONG_LENGTH_FLAG | 1));
    }
    element.put((byte) length).put(content.toByteArray());
    return Arrays.copyOf(element.array(), element.position());
  }
}
