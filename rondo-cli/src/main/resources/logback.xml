<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Messages quote clients' text. It can neither act on a terminal nor start a line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %replace(%replace(%msg%n%ex){'[\p{Cc}&amp;&amp;[^\n\t]]', '?'}){'\n(?=[^\t])', '$0    '}</pattern>
    </encoder>
  </appender>
  <logger name="io.rondo" level="${RONDO_LOG_LEVEL:-INFO}"/>
  <logger name="com.datastax.oss.driver" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
