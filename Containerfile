# See "Containers" in docs/operations.md.
ARG JDK_IMAGE=eclipse-temurin:25-jdk

FROM ${JDK_IMAGE} AS build
WORKDIR /source
COPY . .
RUN mkdir /opt/tessera && tar -xzf "$(bin/release)" -C /opt/tessera --strip-components=1

FROM ${JDK_IMAGE}
RUN useradd --system --uid 900 --home-dir /var/lib/tessera tessera \
    && install -d -o tessera -m 700 /var/lib/tessera /etc/tessera
COPY --from=build /opt/tessera /opt/tessera
ENV PATH=/opt/tessera/bin:$PATH
USER tessera
WORKDIR /var/lib/tessera
ENTRYPOINT ["tessera"]
CMD ["--help"]
