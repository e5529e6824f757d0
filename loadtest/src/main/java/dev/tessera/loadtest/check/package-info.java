/** The online checker: decides whether some linearizable store could have given each response. */
@NullMarked
package dev.tessera.loadtest.check;

import org.jspecify.annotations.NullMarked;
