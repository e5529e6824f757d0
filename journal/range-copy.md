# Copying a range out of an overloaded group
