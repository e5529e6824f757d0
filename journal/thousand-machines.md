# The brief on 1,000 machines

**Question.** Does a cluster in the brief's shape form, serve 400,000 requests/s and survive the brief's three failure scenarios and the loss of a zone, with every answer right?
Many processes on few machines cannot answer that, because they starve each other whenever all of them react to one event.
