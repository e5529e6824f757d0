package dev.tessera.s3.payload;

/**
 * Computes the CRC of concatenated parts from the parts' CRCs: crc(A + B) = crc(A) * x^(8 * |B|) +
 * crc(B), modulo the polynomial. This holds when the initial value equals the final XOR value.
 * Values are reflected, so the highest bit is the coefficient of x^0.
 */
final class CrcCombiner {
  private final long polynomial;
  private final long one;
  private long crc;
  private long lastLength;
  private long lastFactor;

  CrcCombiner(long reflectedPolynomial, int bitCount) {
    this.polynomial = reflectedPolynomial;
    this.one = 1L << (bitCount - 1);
    this.lastFactor = one;
  }

  void appendPart(long partCrc, long partLength) {
    if (partLength != lastLength) {
      lastLength = partLength;
      lastFactor = one;
      long square = one >>> 8;
      for (long exponent = partLength; exponent != 0; exponent >>>= 1) {
        if ((exponent & 1) != 0) {
          lastFactor = multiplyPolynomials(lastFactor, square);
        }
        square = multiplyPolynomials(square, square);
      }
    }
    crc = multiplyPolynomials(crc, lastFactor) ^ partCrc;
  }

  long getValue() {
    return crc;
  }

  private long multiplyPolynomials(long left, long right) {
    long product = 0;
    for (long bit = one; bit != 0; bit >>>= 1) {
      if ((left & bit) != 0) {
        product ^= right;
      }
      right = (right >>> 1) ^ (-(right & 1) & polynomial);
    }
    return product;
  }
}
