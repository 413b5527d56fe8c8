package com.example.stock;

import dev.tallowpay.adapters.servlet.GuardFilter;
import dev.tallowpay.overload.service.Position;
import jakarta.servlet.DispatcherType;
import java.util.concurrent.atomic.AtomicLong;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.servlet.FilterRegistration;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** The service behind the storefront. */
@SpringBootApplication
@RestController
public class Stock {
    private final AtomicLong level = new AtomicLong(1_000_000);

    @Bean
    @FilterRegistration(
            urlPatterns = "/api/*",
            dispatcherTypes = {DispatcherType.REQUEST, DispatcherType.ASYNC})
    GuardFilter guard() {
        return new GuardFilter(Position.INNER);
    }

    @GetMapping("/api/level")
    long level() {
        return level.get();
    }

    @PostMapping("/api/reservations")
    long reserve() {
        return level.decrementAndGet();
    }

    public static void main(String[] args) {
        SpringApplication.run(Stock.class, args);
    }
}
