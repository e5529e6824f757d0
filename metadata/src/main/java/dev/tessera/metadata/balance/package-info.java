/** Measures the load of groups, and decides which ranges move between them. It sends nothing. */
@NullMarked
package dev.tessera.metadata.balance;

import org.jspecify.annotations.NullMarked;
