/** The keys and ciphers of server-side encryption (docs/encryption.md). */
@NullMarked
package dev.tessera.gateway.encryption;

import org.jspecify.annotations.NullMarked;
