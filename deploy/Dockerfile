# From the root of the repository: docker build -f deploy/Dockerfile -t coppice .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X coppice.dev/coppice/internal/node.version=$VERSION" \
        -o /coppice ./cmd/coppice && mkdir -m 700 /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /coppice /coppice
COPY --from=build --chown=65532:65532 /data /var/lib/coppice
USER 65532:65532
VOLUME /var/lib/coppice
EXPOSE 7400 7700
ENTRYPOINT ["/coppice"]
CMD ["node"]
