version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [staticcheck]
        text: "SA1019: github.com/klauspost/compress/s2" # stored data is in this format
formatters:
  enable:
    - gofmt
