/** The online checker: decides whether some linearizable store could have given each answer. */
@NullMarked
package dev.tessera.loadtest.check;

import org.jspecify.annotations.NullMarked;
