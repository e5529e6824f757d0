# Leadership on a slow machine
