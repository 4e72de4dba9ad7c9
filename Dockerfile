# docker build --build-arg VERSION=$(git describe --always --dirty) -t tracefold .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X main.release=$VERSION" ./cmd/tracefold

# The base has no shell. It has the public authorities, which an identity provider may need.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /src/tracefold /usr/bin/tracefold
ENTRYPOINT ["/usr/bin/tracefold"]
