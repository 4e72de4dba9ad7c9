# The shell in which the guide's commands begin. These are all the ways in which it changes them.

# The commands run in a scratch directory, so that they write nothing into the checkout.
go() { command go -C "$CHECKOUT" "$@"; }

# A lighter demo and shorter windows keep the tests small.
tracefold() {
  if [ "$1" = demo ]; then
    set -- "$@" --rate 500
  elif [ "$1" = init ] && [ ! -e site ]; then
    set -- "$@" --window 5s --grace 10s
  fi
  command tracefold "$@"
}

# The test has made the namespace already, with the strictest rules for pods.
kubectl() {
  if [ "$*" = "create namespace tracefold" ]; then
    set -- "$@" --dry-run=client
  fi
  command kubectl "$@"
}
